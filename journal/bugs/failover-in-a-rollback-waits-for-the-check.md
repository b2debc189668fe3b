# A failover in a rollback waits for the check

**Found by** a model, by reading its own [fix](rollback-and-check-wait-for-each-other-after-a-failover.md). **State:** open.

## How it showed

After a site is lost during a rollback, that group is down until its disks are checked and the rollback is run again. After a loss in an added volume's first copy, `latest` needs `--volume`.

## Cause

A rollback is refused on an unchecked disk. A group has no whole point inside a first copy, even once that volume is retired.

## What was tried

No code was tried. A rollback writes only what history says differs, so on an unchecked disk its result would be called exact without being shown so. The check would have to go on through the rollback, against the target in the ranges that are done and against the old point in the others.

## Test

`tests/known_issues/hangs/failover-in-a-rollback-waits-for-the-check.py` is expected to fail.
