# Fast clocks' times pass for exact once the leader's is mended

**Found by** a model, [by reading](../simulator.md#a-refusal-that-was-lifted-too-widely). **State:** open.

## How it showed

The nodes and the host are 5 s fast together, and the store sends no date. Only the leader's clock is mended, and that leader is then lost. Its successor takes the one right clock for a slow one, and calls the earlier times exact. They lack seconds of writes.

## Cause

`is_slow_alone`, in `stored/format/clock_readings.cc`, takes any agreement after true time has caught up with the log as proof that the leader alone was slow.

The case's first control showed a neighbour. With every clock mended, and the leader lost 2 s later, a time from 1 s after the step still gave earlier writes, in two runs of two. The refusal began only at the failover. That is not traced.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/wrong/fast-clocks-pass-once-the-leaders-is-mended.py` is expected to fail.
