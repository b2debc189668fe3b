# Full journals are blamed on nodes

**Found by** a model tester of the console. **State:** fixed.

## How it showed

A store outage filled the journals of 40 groups, and every group lost its leader. `status` and the console said to start the nodes that were down, with all up. The groups' pages no longer named the store.

## Cause

There were two. Leaders did not [outlast full journals](three-copies-wait-for-one-hung-disk.md), and mending that stopped the case from showing anything.
But the diagnosis looked at the store only for a group that had a leader, and the remedy of `no-leader` guessed at a reason. A group can still lose its leader on full or failed disks.

## Fix

A group without a leader takes on what could be the reason: nodes that are down, failed disks, filling journals and a failing store. `group show` asks every node for such a group, where it asked only two.
The remedy says what a log needs, and points at those causes. Only `node-down` says to start a node.

A second cause for "no leader, though all are up" was the other option. Scripts depend on the name `no-leader`, and the two can hold at once.

## Test

`Diagnosis.AGroupWithoutALeaderKeepsTheStoreAndTheJournalsAsCauses`.

## Cost

A node that is down is listed for a group without a leader even if it had no copy of it, since nobody can say who had.
