# A bypassed volume that has only attached is not held

**Found by** a model tester. **State:** fixed.

## How it showed

Two volumes of a `slow` group were bypassed, and their splitter restarted meanwhile. When the nodes were back, one reported the bypass and was copied. The other attached during that copy,
and its disk hung before it could report. The gap closed. `latest` then had the first volume's write and lacked the other's earlier one, with exit 0 and no warning. That breaks "a bypass never tears a group".

## Cause

A restarted splitter has another id. `hold_bypassers_from()` in `stored/format/bypass_rule.cc` holds only the volumes with the reporter's id, so not one that has yet to attach.
`hold_bypassers_beside()` should catch that one when the reporter's copy ends. But it has attached by then, so the group has one splitter again, and nothing is held. The first volume's promises then speak for both.

## Fix

A report holds every volume of the reporter's host that may bypass, whichever process attached it last. Each is still held no further back than its own promise.

## Test

`LateRecords.AReportOfABypassHoldsAVolumeThatTheRestartedSplitterHasYetToAttach`, and [the case](../../tests/known_issues/fixed/bypassed-sibling-that-only-attached-is-not-held.py).
