# The loser of two adoptions is not fenced

**Found by** a model tester. **State:** fixed.

## How it showed

Two clusters ran `adopt --fence` at once. The loser stayed `adopting`, served restores, and advised another `adopt`, which was refused. It never said `fenced`.

## Cause

A cluster that was adopting never looked at the labels. And one whose own era's label had been replaced took the bucket for a stranger's, which is no verdict and stops no reader.

## Fix

A label of the next era, or another cluster's in an era that this one adopted, fences it, also while it adopts. That counts only once etcd has the era's roster: until then `--as-of` may have yet to hide a thief's labels.

## Test

`SecondSite.ThatLosesToAnotherAdopterIsFenced`.
