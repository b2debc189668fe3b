# A fill from `latest` opens a gap

**Found by** a model's checker. The manual was then changed to allow it, until a model tester read that. **State:** open.

## How it showed

A splitter stops cleanly, and another fills a new disk from `latest`. No write is missing and nothing is copied, yet the group records a gap.

## Cause

Every change of disk is logged as a lapse and the end of a copy, even if nothing is to be copied.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/fill-from-latest-opens-a-gap.py` is expected to fail.
