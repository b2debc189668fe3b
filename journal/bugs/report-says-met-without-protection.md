# The report says `met` without protection

**Found by** a model of the first check of 0.2.0. **State:** fixed.

## How it showed

`varve report` said `met` of a period in all of which the host was dead, revoked or given up, the only volume retired, or the group deleted.

## Cause

The record held only lag and gaps. A group that saves nothing has neither.

## Fix

The keepers also mark each minute in which they saw a group *covered*, and each in which they saw it *exposed*. A minute with [two exposed samples in a row](report-misses-an-outage-across-two-minutes.md) is unprotected, and so is the present if it is exposed.
Counting a single sample would fail a month for one restart of a splitter.

`missed` was the first idea for the verdict. But a `slow` group's host that is switched off misses nothing that was promised, and an auditor should be able to tell that from a gap. So there are two new verdicts, `unprotected` and
`partly-unprotected`, with the minutes.

Starting over left no mark, since the new history has no gap. A group that was covered before its present first point has lost that history, and the report gives it as a gap.

## Tests

`Record.CountsTheMinutesInWhichAGroupHadNoProtection`, `Record.HistoryThatWasGivenUpIsAGap`.

## Cost

Two fields for each group and day in etcd, about 500 bytes. Days that 0.2.0 recorded are judged as before. A lapse of under 20 s may not be counted.
