# A standby takes a date from a fenced cluster

**Found by** the simulator, with seed 1567. **State:** fixed.

## How it showed

The old cluster published one more commit just after an adoption. The standby took its date, and then refused for good, saying that the bucket had gone back.

## Cause

By reading: a standby asked whether the commit's cluster was fenced only if its position rose. A later date for the same position was noted unasked, and the adopter's history does not have that date.

## Fix

It asks for a later date too.

## Cost

One more request for each commit of an idle group, or for each look with `--delay`.

## Test

`StandbySafety.TakesNoLaterDateFromAClusterThatIsFenced`.
