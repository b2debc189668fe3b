# An adoption drops the journals of nodes that started and then stopped

**Found by** a model tester, in [the fix for absent nodes](adoption-drops-what-absent-nodes-hold.md). **State:** fixed.

## How it showed

After etcd's loss all three nodes start, as the runbook says. The two that have a group's journal go down again, and `adopt` runs. It exits with 0 and names no loss. The two return with sound journals, but the moment of a saved write is in a gap for good. If the two have never started, `adopt` refuses, and the write is kept.

## Cause

The node that answers has no record of the group, so the adoption took the site for a second one, and counted no listed node that is silent.

## Fix

Every silent node counts. A second site is now known by its age: the nodes that answer have no records, and were running ten minutes before the bucket's last commit. A site that has lost etcd stops all of its nodes after that commit.

## Cost

A second site that was started later, and has two nodes down, needs `--accept-loss`.

## Test

`tests/known_issues/fixed/adopt-drops-the-journals-of-stopped-nodes.py`.
