# Moments inside a bypass were served

Found by a model tester.

## How it showed

A time, a bookmark and a restore from the kit exited with 0, and lacked a write that the host had acknowledged in a bypass. The simulator's seed 705721 was the same.

## Cause

A possible bypass only drew a warning, and was later listed as a suspect primary.

## Fix

Moments after the splitter's last promise are doubtful, and are refused. They stay unproven if another lineage takes over. `latest` is dated when the host was last heard. See [Exact or refused](../exact-or-refused.md).

## Cost

A time or a bookmark from a dead host's silence needs `--unproven`. Silences that 0.4.0 had already listed as suspect cannot be told from outside writes, and keep their warning.

## Test

`ExactOrRefused.ABypassThatIsNeverReportedLeavesLatestAndNoLaterMoment`, and `tests/known_issues/fixed/bypassed-moments-are-served.py`.
