# An exact time can hold later writes

**Found by** a model tester, in [the design](../../docs/design/time.md#precision), which promises less than the README. **State:** open.

## How it showed

A time can hold a write that was sent after it, if the leader's clock was behind by less than that write took.

## Cause

A label is checked against other clocks only as sharply as messages travel, and a stall widens that without a bound. Such a time is not refused.

## What was tried

No fix has been tried.

## Test

`KnownIssue.PausedMachineMislabelsHistoryIfThePauseIsShorterThanTheWrite`. Only the simulated world can pause a machine's clocks.
