# A delayed standby goes back to an old pin

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

Retention was cut below `--delay`. The standby stepped back to a pinned bookmark, over the only copy of its moment.

## Cause

It went to the newest point that was old enough, wherever that lay.

## Fix

Without `--at` or `--take-back`, the target is never before the held moment, unless that has fallen into a gap, in which case what differs is saved. If the held moment has expired too, the group is reported as failing, and keeps it.

## Cost

Adding `--delay` to a current standby no longer takes it back. It waits.

## Test

`StandbySafety.GoesBackOnlyWhenItIsTold`.
