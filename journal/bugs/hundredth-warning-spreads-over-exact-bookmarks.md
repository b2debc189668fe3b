# The hundredth warning spread over exact bookmarks

Found by a model tester.

## How it showed

After 111 opens of a primary by another program, an earlier pinned bookmark had a warning.

## Cause

Past 100 stretches, the two oldest were joined, however far apart.

## Fix

The limit is 2,000 for suspect and for unproven stretches, and the two nearest are joined.

## Cost

Up to 40 KB of state for each kind. Past the limit, a bookmark between the two nearest stretches still gets their verdict, and expired stretches are not dropped.

## Test

`tests/known_issues/fixed/hundredth-warning-spreads-over-exact-bookmarks.py`.
