# `varve plan` is more hopeful than the measurements

**Found by** a model tester, who compared the manual's pages. **State:** fixed.

## How it showed

`varve plan` assumes that a node ships 213 MB/s at 6.5 to 1. The medians of the last measurements are 185 MB/s and 6.13, so the journals that it advises are too small for the burst.

## Cause

Its defaults are from an earlier set of runs.

## Fix

No default is now above the median of the last runs: 185 MB/s at 6.1 to 1, and 8.1 to 1 with all data cached. The manual's example needs journals of 518 GB, where it said 359 GB.

## Test

`tests/known_issues/fixed/plan-is-more-hopeful-than-measured.py`.
