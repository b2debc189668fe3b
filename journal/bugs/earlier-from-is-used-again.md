# An earlier `--from` was used again

Found by a model tester.

## How it showed

After a second `--from` was taken off the command line, the first counted as new, and the volume did not start.

## Cause

A note remembered only the last.

## Fix

It remembers the first, and the 63 newest.

## Test and cost

`OriginChange.AnEarlierOptionIsNotUsedAgainOnceALaterOneIsTakenOff`.
