# A new leader on a slow store was called failing

**Found by** a model, in a test that failed now and then.

## How it showed

Just after a new cluster's first `protect`, `doctor` exited with 1 and said `shipping-fails`: the leader "did not answer in time". Nothing had failed.

## Cause

A leader held its answer for up to 6 s, until it had read the store. The command waits 4 s.

## The fix

The leader answers after 3.5 s, with an unknown lag. That is a warning, and true.

## Test

`Lag.IsUnknownInTimeWhileANewLeaderReadsASlowStore`.
