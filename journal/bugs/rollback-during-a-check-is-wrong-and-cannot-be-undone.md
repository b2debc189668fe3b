# A rollback during a check was wrong, and could not be undone

Found by a model tester.

## How it showed

A wrong disk was being checked. A rollback exited with 0, left wrong bytes, and overwrote saved writes. Its undo bookmark then fell into the gap.

## Cause

A rollback moves only what differs in history, and nothing asked whether history was yet known to be the disk's.

## Fix

A rollback or a shrink is refused until the check has ended, by the command and by the splitter. Waiting instead would keep clients away for hours.

## Test and cost

`Check.NothingIsRolledBackOrCutOffUntilItHasEnded`.
