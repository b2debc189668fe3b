# A catalogue that was read back from an empty store was called shipped

**Found by** the simulator, in seed 8203545 of `7a430f0c`. **State:** fixed.

## How it showed

The store ran without its disk from 6.45 s to 6.94 s. The leader uploaded a catalogue there, and read it back there. The disk returned, and the leader proved the bucket. `status` called 5.73 s shipped, but the store could restore nothing.
The packs and etcd's catalogue survived.

## Cause

The catalogue was looked for beside the proof of the bucket, so each could be answered by another disk. And one that a new leader published again was not looked for at all.

## Fix

Whoever published the catalogue looks for it, and looks again if the proof came over 2 ms later. A commit's objects are looked for by the same rule.

We first put the only look after the proof. That seemed to cost one round trip, but a backlog was then committed every 4.0 round trips, and not every 2, and `Shipping.ABacklogIsCommittedEveryTwoRoundTrips` failed.

## Test

`EmptyBucket.NorIsOneThatWasReadBackJustBeforeTheDiskReturned`, for a new commit and for an inherited one.
