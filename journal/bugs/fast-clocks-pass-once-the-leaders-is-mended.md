# Fast clocks' times pass for exact once the leader's is mended

**Found by** a model, [by reading](../simulator.md#a-refusal-that-was-lifted-too-widely). **State:** fixed, but for [a limit](#a-second-models-check).

## How it showed

The nodes and the host are 5 s fast together, and the store sends no date. Only the leader's clock is mended, and that leader is then lost. Its successor takes the one right clock for a slow one, and calls the earlier times exact. They lack seconds of writes.

## Cause

`is_slow_alone`, in `stored/format/clock_readings.cc`, takes any agreement after true time has caught up with the log as proof that the leader alone was slow.

The case's first control showed a neighbour. With every clock mended, and the leader lost 2 s later, a time from 1 s after the step still gave earlier writes, in two runs of two. The refusal began only at the failover. That is not traced.

## Fix

`is_slow_alone` now needs the leader to have moved to the other node's time, or to have been lost before its clock caught up with the log. If the others come over to it instead, the times that its clock showed again stay refused.

## What is left

The case still fails, and that rule was not its cause. Its leader keeps the cluster's time when its own clock is mended, so the log is never ahead, and the two nodes that are left agree with each other and with the host.
The same readings come from right clocks of which one jumps back by 5 s and dies. To be right in the first history, every time since the group began must be refused, and in the second one wrong clock must cost none.
So it is the limit of most nodes that are wrong with every outside clock that answers.

## Test

`ClockReadings.ALeaderThatTheOthersComeOverToWasNotSlow`. `tests/known_issues/wrong/fast-clocks-pass-once-the-leaders-is-mended.py` is expected to fail.

## A second model's check

**The proof holds for the case, which may join that limit.** The step of the leader's clock is evidence, but only one clock's, against two nodes and the host. To heed it, one clock that jumps and dies would have to cost every time of the group,
and [the design](../../docs/design/time.md#labelling) lets only most nodes move the time. Refusing just the seconds around the step would pass the case, and leave every other time of the spell as wrong as before.

It does not cover the neighbour under "Cause", in which every clock steps. We ran that again, and it still gives a wrong answer. It is [a bug of its own](times-just-after-a-step-back-give-earlier-writes.md).
