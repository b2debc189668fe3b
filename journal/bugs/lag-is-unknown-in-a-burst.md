# The lag may be unknown in a burst

**Found by** a model, in [the burst's benchmark](../burst-benchmark.md#the-last-set-for-040). **State:** open.

## How it showed

One burst took 81 s and not 52, though the greatest lag that was sampled was 23 s.

[At full size](../where-the-time-goes.md) it showed in both bursts, for 58 and 23 s. The groups without a lag had just changed their leader, and went on shipping.

## Cause

By reading, the last branch of `GroupShipper::lag`. Once the log has a stretch of refused times since the oldest unshipped write, labels no longer give its age. A leader then
goes by its own steady clock, which knows nothing of the writes that it inherited. Those runs had many such stretches, though no clock was wrong.

## What was tried

No fix has been tried.

## Test

None: it was seen only in benchmarks.
