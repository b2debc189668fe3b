# `bisect` named a time that `restore` refused

Found by a model tester.

## How it showed

After a step of the clocks, `bisect` gave only a time, which exited with 5.

## Cause

It opens moments by their records, and printed their labels.

## Fix

It names a moment by its position where the clocks cannot place it, and its JSON always has both positions. `history` does the same.

## Cost

None.

## Test

`tests/known_issues/fixed/bisect-names-a-moment-that-cannot-be-restored.py`.
