# Thinning dropped every frozen bookmark

Found by a model tester. **State:** fixed.

## How it showed

A group made a frozen bookmark in each period, and kept a point of each period. Past `--keep-all`, none of six bookmarks restored.

## Cause

A period kept its first point, which is from just before the freeze. Nor did a bookmark say whether it was frozen.

## Fix

It does now, and each period of each tier keeps its first frozen bookmark.

We keep the period's first point as well. Putting the bookmark in its place would save almost nothing, since a scheduled one follows within a second. And a lost list of points is worked out again from the policies,
which would then name first points that are gone, once a bookmark had been deleted.

## What is left

Bookmarks that 0.5.0 made do not say that they are frozen: pin those that matter. A list of points that is lost with its copy comes back without the bookmarks that were not pinned.

## Test

`Retention.EachPeriodOfEachTierHasItsFirstMomentThatCanStillBeRestored`, `test_thinning_keeps_a_frozen_bookmark`, and `tests/known_issues/fixed/thinning-drops-every-frozen-bookmark.py`.
