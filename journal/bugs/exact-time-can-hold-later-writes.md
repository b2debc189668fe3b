# An exact time can hold later writes

**Found by** a model tester, in [the design](../../docs/design/time.md#precision), which promises less than the README. **State:** the stated precision, which is [a limit](#checked-by-a-model-reader).

## How it showed

A time can hold a write that was sent after it, if the leader's clock was behind by less than that write took.

## Cause

A label is checked against other clocks only as sharply as messages travel, and a stall widens that without a bound. Such a time is not refused.

## What was tried

To a copy, a label that is early looks like a slow message. Refusing the times from each unconfirmed label to the copy's receipt would be right for both, and [was built once](../confirmed-labels.md): 8 of 150 seeds then refused right times after an ordinary failover.
Labelling each write by the copy's receipt would refuse nothing, but a label is in the record's hash before any copy has it. That has not been tried.

## Test

`KnownIssue.PausedMachineMislabelsHistoryIfThePauseIsShorterThanTheWrite`. Only the simulated world can pause a machine's clocks.

## Why no design could mend the rest

Let the machines that give and confirm a label be behind by d. Let messages to them from all others take d longer, and their own d less. Every message and every reading is then the same as with right clocks, for any d under the quickest trip.
So no design places a write more sharply than messages travel, and a stall that slows all trips widens that.

Labelling by a copy's receipt would only move the case to that copy's clock. What a design can do is keep the error under the write's own flight, which is the stated precision. A copy's allowance goes by the write before, so after a quick failover the error could exceed that,
and those times were refused. The next leader now [waits instead](../evidence-against-labels.md).

## Checked by a model reader

**It holds as a bound on precision, and is now a limit.** An error of less than a message's trip changes no reading, so every design has one, and a stall widens it.

The unit test's own case is not beyond every design. Its label is 19 ms early while trips take 1 ms, and a design that took the later of the leader's label and the copy's receipt would be right in it and in its twin. That design is wrong in turn if the copy is paused too.
The error is less than that write's own flight, which is [the precision that is promised](../../docs/design/time.md#precision). So it is listed as by design.
