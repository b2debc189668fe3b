# An exact time can hold later writes

**Found by** a model tester, in [the design](../../docs/design/time.md#precision), which promises less than the README. **State:** open.

## How it showed

A time can hold a write that was sent after it, if the leader's clock was behind by less than that write took.

## Cause

A label is checked against other clocks only as sharply as messages travel, and a stall widens that without a bound. Such a time is not refused.

## What was tried

To a copy, a label that is early looks like a slow message. Refusing the times from each unconfirmed label to the copy's receipt would be right for both, and [was built once](../confirmed-labels.md): 8 of 150 seeds then refused right times after an ordinary failover.
Labelling each write by the copy's receipt would refuse nothing, but a label is in the record's hash before any copy has it. That has not been tried.

## Test

`KnownIssue.PausedMachineMislabelsHistoryIfThePauseIsShorterThanTheWrite`. Only the simulated world can pause a machine's clocks.
