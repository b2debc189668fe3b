# A cluster could not move to its mirror after losing its bucket

Found by a model tester.

## How it showed

The first bucket was lost while the mirror was one commit behind. `adopt` refused, with any consent, and nothing shipped again.

## Cause

The cluster goes on from etcd's catalogue. That could spoil the mirror's points in two ways, so the move was refused:

- Checkpoints and thinning list old points in new objects, which the mirror lacks.
- A reader of the idle time after the last mirrored segment fetches the next one.

## Fix

[The two timelines are joined](../joining-a-mirror.md). `adopt` then runs the check that heals the present, from the nodes' last uploads, the journals and the hosts.

## Test and cost

`Mirror.AMoveKeepsEveryMirroredPointHoweverFarBehindThatIs`. The two tests that `c881bbd3` had reversed are back.

If no node has the lost segments, each volume that they changed is read from its host again. Moments that stay lost are refused as spoiled, with exit 6, and not as a gap.
