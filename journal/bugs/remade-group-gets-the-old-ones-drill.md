# A group that is made again gets the old one's drill

**Found by** a model tester. **State:** open.

## How it showed

A `drill g --from-store KIT` was running its command while `g` was deleted and created again. `status` then said "The last drill of g passed" of a group that never had a volume. It showed in two runs of two. A drill that ends before the deletion is rightly forgotten.

## Cause

By reading: `DrillService::record` (node/history/drills.cc) takes the id of whichever group has that name when the drill ends. cli/drill.cc knows the id that it read, but does not send it.

## How to avoid it

Stop a group's drills before deleting it.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/remade-group-gets-the-old-ones-drill.py` is expected to fail.
