# The lag may be unknown in a burst

**Found by** a model, in [the burst's benchmark](../burst-benchmark.md#the-last-set-for-040). **State:** open.

## How it showed

One burst took 81 s and not 52, though the greatest lag that was sampled was 23 s.

## Cause

Not traced.

## What was tried

No fix has been tried.

## Test

None: it was seen once, in a benchmark.
