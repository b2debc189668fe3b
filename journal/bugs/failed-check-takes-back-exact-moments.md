# A failed check takes back moments that were served as exact

**Found by** a model, by reading its own [fix](../exact-or-refused.md). **State:** fixed.

## How it showed

A moment during a disk's check can be served as exact, and fall into a gap when that check fails.

## Cause

Such a moment counts as exact while the application has read only checked ranges, but a failed check opened its gap from the start.

## The first fix

[Reads are now checked](../checked-reads.md), so such a moment is the point with the application's writes, whatever the disk held. The gap begins where the moments stopped being exact: at the first copy of something unchecked, or else at the finding.

That left out a disk that a restore or a standby had verified. It was read unchecked, so its gap still began at the start. We had preferred that to a slower failover.

## The fix

[No unchecked byte leaves any disk](../checked-reads.md#one-rule-for-every-disk), so a difference opens no gap at all.

## Tests

`WrongDisk.ItsMomentsStayExactAndARestoreMendsItWithEveryWrite`, `WrongDisk.ACopyTakesThePointsBytes`. The simulator's mover no longer excuses a gap or an unproven moment of a wrong disk.
