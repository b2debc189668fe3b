# A planned move refuses some times

**Found by** a model tester, with [the second checker](../second-checker.md). **State:** fixed.

## How it showed

With no fault, `group move` of a busy group left 15 ms whose times were refused with 5, as unconfirmed, and for good. Under steady writes, each of 30 moves left such a stretch. The manual says this only of a lost leader. Bookmarks and positions are not affected, by reading.

## Cause

By reading: `doubt_labels()` doubts the writes that were in flight at a change of epoch, even if the old leader is alive and has handed over.

## Fix

The old leader's answer to the seal has its clock, and the times are refused only if that is wrong. [The options](../evidence-against-labels.md) cover a leader's death too.

## Test

`RightClocks.APlannedMoveCostsNoTime`, and [the case](../../tests/known_issues/fixed/planned-move-refuses-some-times.py).
