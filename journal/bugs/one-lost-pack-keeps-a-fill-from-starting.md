# One lost pack kept a fill from starting

Found by a model tester.

## How it showed

A lost pack under a sampled page ended every start of a fill with 6.

## Cause

Those pages are fetched before the disk is served, and any failure ended the start.

## Fix

A page that is damaged stays pending, as any other range does.

## Test and cost

`HalfFilled.DamageUnderASampledPageFailsOnlyItsOwnReads`.
