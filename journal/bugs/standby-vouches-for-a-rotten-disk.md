# A standby vouches for a rotten disk

**Found by** a model tester, among the manual's limits. **State:** open.

## How it showed

A standby's device rots between two passes, which are days apart. `--release` names its moment, and the splitter serves it before its check has come that far, so the application reads the rot.

## Cause

Rot leaves no trace, a pass takes days, and a failover reads nothing first, so that it needs no store.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/wrong/standby-vouches-for-a-rotten-disk.py` is expected to fail.
