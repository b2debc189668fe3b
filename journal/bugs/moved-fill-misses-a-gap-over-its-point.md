# A moved fill misses a gap over its point

**Found by** a model, by reading its own [fix](move-during-a-check-voids-history.md). **State:** fixed.

## How it showed

After `volume move`, `wait --filled` misses a gap that is found over the fill's point.

## Cause

A fill's pin is named after the host that began it, and was looked for under the volume's present host.

## The fix

The log keeps the host that a disk was first moved from. Looking under every host's name would need no field, but would also find the pin of a fill that another host had abandoned.

## Test

`HalfFilled.AGapOverItsPointIsReportedAfterAMove`.
