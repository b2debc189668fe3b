# A fill serves what its target has dropped

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A fill's thin device ran out of room. The log said that the fill had failed, and the server went on. Once the cache let go, 2,048 of 8,192 pages read as zeros, with no error.

## Cause

The fill turned all reads to the target, and only then synced it. A failed sync did not turn them back.

## Fix

It syncs first. After a failure, reads go on from the moment, as they did while it ran.
A client's write whose sync fails has the same trouble: its range now leads to the target, which may hold neither the old bytes nor the new. Reads of such a range fail.

## Test

`test_a_target_that_drops_the_copy_is_never_read`.

## Cost

One more sync at the end of a fill.
