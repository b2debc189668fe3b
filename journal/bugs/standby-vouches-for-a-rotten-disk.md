# A standby vouches for a rotten disk

**Found by** a model tester, among the manual's limits. **State:** open.

## How it showed

A standby's device rots between two passes, which are days apart. `--release` names its moment, and the splitter serves it before its check has come that far, so the application reads the rot.

## Cause

Rot leaves no trace, a pass takes days, and a failover reads nothing first, so that it needs no store.

## What was tried

`recover --test` now reads the standby's disks, and a step reads what it replaces on a device. Neither helps with rot that comes later: only the splitter can check a range before its first read.

## Test

`tests/known_issues/wrong/standby-vouches-for-a-rotten-disk.py` is expected to fail.
