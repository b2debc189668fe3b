# A finer tier dropped the oldest point unasked

Found by a model tester.

## How it showed

`apply` from `40s:40s` to `2s:40s` asked nothing, and the oldest point went.

## Cause

A point stays until its whole period is too old, but only the spans were compared.

## Fix

Each tier's reach is its span and one period.

## Cost

Such a change now needs `--yes`.

## Test

`tests/known_issues/fixed/finer-tier-drops-the-oldest-point-unasked.py`.
