# A group that is made again gets the old one's drill

**Found by** a model tester. **State:** fixed.

## How it showed

A `drill g --from-store KIT` was running its command while `g` was deleted and created again. `status` then said "The last drill of g passed" of a group that never had a volume. It showed in two runs of two. A drill that ends before the deletion is rightly forgotten.

## Cause

By reading: `DrillService::record` (node/history/drills.cc) takes the id of whichever group has that name when the drill ends. cli/drill.cc knows the id that it read, but does not send it.

## Fix

The command sends the id of the group that it read, and a node refuses the result if another group has the name. A command of 0.4.0 sends none, and is taken as before.

## Test

`tests/known_issues/fixed/remade-group-gets-the-old-ones-drill.py`, and `Drills.AnotherGroupOfThatNameDoesNotGetTheResult`.
