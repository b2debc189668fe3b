# `varve plan` is more hopeful than the measurements

**Found by** a model tester, who compared the manual's pages. **State:** open.

## How it showed

`varve plan` assumes that a node ships 213 MB/s at 6.5 to 1. The medians of the last measurements are 185 MB/s and 6.13, so the journals that it advises are too small for the burst.

## Cause

Its defaults are from an earlier set of runs.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/plan-is-more-hopeful-than-measured.py` is expected to fail.
