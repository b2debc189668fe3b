# In a fill, a dead client's write lands over a standby's

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

The disk of a fill's state folder stalled for 2 s. A client wrote and was killed, and its standby wrote the same page, flushed it and read it back. When the stall ended, the page had the dead client's bytes.

## Cause

Our own fix for [fills that took another disk for their target](fill-trusts-its-state-folder.md) saves a sample before some writes. Writes that were not sampled overtook those. Two writes could also pass each other in the pool of threads.

## Fix

Changes of an overlay take turns, in the order in which they began, until they are in the image. They still share their syncs.
Ordering only those that overlap would keep a stall from the rest. But the image already took one change at a time, and every change waits for that state folder to log it.

## Test

`OverlayLog.NoChangeOvertakesOneThatWaitsToBegin`.

## Cost

Writes to a served moment no longer overlap their hand-over to a thread, and all wait while a sample is saved. That was not timed.
