# An encryption alert names a last clean moment that is refused

Found by a model tester.

## How it showed

One splitter of a `gap` group was away for about 20 s, and meanwhile the other's volume was encrypted. `group show` named a last clean moment, and said to restore or roll back to it. `restore` refused it with 4, also after the splitter was back. `history` named the last exact moment instead. 0.4.0 restores the alert's moment, with a warning.

## Cause

`live_alerts` in stored/format moves a last clean moment out of gaps, but not out of the stretches that `exact_view` refuses. So, by reading, the pin keeps the doubtful moment, and not the exact one before it.

## Fix

`live_alerts` goes by the same view as a reader, so the alert names, and pins, the last exact moment before the doubt.

## Test

`Alert.ItsLastCleanMomentGivesWayToADoubt`, and the tester's case.
