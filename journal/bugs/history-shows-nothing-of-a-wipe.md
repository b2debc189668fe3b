# `history` showed nothing of a wipe

Found by a model tester.

## How it showed

A volume that was zeroed and discarded looked idle.

## Cause

Only writes were counted.

## Fix

Spans count zeroed bytes too, and `history` has a column for them.

## Cost

A row that takes an older release's span as a sum shows none.

## Test

`Activity.FindsAnOnsetThatPlainWritesOfItsSpanOutweigh`, and `tests/known_issues/fixed/history-shows-nothing-of-a-wipe.py`.
