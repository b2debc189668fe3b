# A wrong disk is served until its check ends

**Found by** a model tester, in [the design's entry](../first-write.md). **State:** open.

## How it showed

`protect --from` is given a disk that differs from the point past its first 64 MiB. It is served before the check has come that far, so the application reads bytes that the point never had.

## Cause

A read does not wait for the check of its range.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/wrong/wrong-disk-is-served.py` is expected to fail.
