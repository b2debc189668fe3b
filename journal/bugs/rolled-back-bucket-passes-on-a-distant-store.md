# A bucket that was put back passed on a distant store

Found by a model tester of [the fix](rolled-back-bucket-is-not-detected.md). It was never released.

## How it showed

At 250 to 400 ms a request, the kit's `latest` was old again, with no warning, though the store had listed the hidden catalogue.

## Cause

The limit of 3 s that lets a reader do without listings also covered the reads that judge a hidden catalogue. So running out of time counted as finding nothing.

## Fix

Only the listings have a limit, which is now 10 s, and passing it is said aloud. Once a hidden successor is listed, the reader waits for the verdict, or fails.

## Test

`HiddenHistory.ABucketThatWasPutBackDoesNotPassForWhole`, whose store is now slow, and the case.
