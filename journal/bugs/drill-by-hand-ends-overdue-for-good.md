# One drill by hand ends `drill-overdue` for good

**Found by** a model tester of the operator's tools. **State:** fixed.

## How it showed

The service that ran `varve drill --every` died, and the alert fired. Its remedy in the manual was a drill by hand. After that the alert never returned, though no drill ran.

## Cause

A group has one record of its last drill, with the period in it. A drill without a period replaced the whole record (`node/history/drills.cc`).

## Fix

Such a drill keeps the recorded period. That alone would leave no way to end a schedule on purpose, so an explicit `--every 0s`, which already meant "once", ends it.
We did not let a stopped service end its own schedule: a service that was stopped and forgotten is what the alert is for.

## Test

`test_a_drill_by_hand_keeps_the_schedule_unless_it_is_told_to_end_it`.

## Cost

One more read of etcd for each such drill, and one appended field in its request.
