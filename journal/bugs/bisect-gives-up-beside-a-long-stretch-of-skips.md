# `bisect` gave up beside many skipped moments

Found by a model tester.

## How it showed

It said that its command failed at no moment, though ten did.

## Cause

Over 16 shipments, it tried only their ends, and stopped once all of those were skipped.

## Fix

It then lists every change.

## Cost

Each moment of a stretch that cannot be judged is tried, up to a sample of a million.

## Test

`Bisect.LooksInsideShipmentsWhoseEndsAreAllSkipped`, and `tests/known_issues/fixed/bisect-gives-up-beside-a-long-stretch-of-skips.py`.
