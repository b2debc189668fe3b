# A late scheduled bookmark was named for an earlier time

Found by a model tester. **State:** fixed.

## How it showed

The nodes were off at a scheduled time. When they came back, `auto-TIME` was made, with writes from 15 s after TIME. So it was with a new schedule, and with a slow freeze.

## Cause

The name was the period's start, because that let a new leader see whether the bookmark had been made.

## Fix

The leader names a scheduled bookmark for the second of its own moment, and makes none if its period has one. We did not keep the period's name for one that is only a little late: any allowance would be a wrong name of that size.

## Cost

A script cannot work out the name from the schedule. It must list the bookmarks.

## Test

`Schedule.ALateBookmarkIsNamedForItsOwnTime`, and `tests/known_issues/fixed/late-scheduled-bookmark-is-named-for-an-earlier-time.py`.
