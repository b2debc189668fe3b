# Scheduled bookmarks fail in silence

**Found by** a model that reviewed the code. **State:** fixed.

## How it showed

A host's freeze hook stopped working. None of the next 15 scheduled bookmarks was made, and `status` and `doctor` were clean.

## Cause

The schedule only logged a failure. A period that passed while the last bookmark was still being made left no trace at all (`node/hosts/bookmark_schedule.cc`).

## Options

| Option | Why not |
| --- | --- |
| Judge by the age of the newest scheduled bookmark | It needs to know when the schedule was set and since when the group is protected. It says nothing for a whole period, which may be a day, and has no error to show |
| Keep the failure in etcd | A new format, for something that a new leader finds out by itself |

## Fix

The leader keeps the last failure, or the skip, until a bookmark is made and none is skipped. `status` asks for it, and shows `bookmarks-fail` with the error. A new leader tries the present period at once, so a failure that lasts shows again.
A group that is not protected makes no bookmarks either, and already has a cause that says so.

## Tests

`Schedule.AFailureShowsThroughAFailoverUntilABookmarkIsMade`, `Schedule.OneThatOutlastsTheNextPeriodShowsAsASkip`.

## Cost

One more call in a survey, for each group that has a schedule. After a failover the cause is gone for as long as the new leader's first try takes, and its date starts again.
