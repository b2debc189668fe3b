# A killed restore had never named its moment

Found by a model tester.

## How it showed

A restore of `-2s` was killed. The manual says to go on with the time that it printed, but it had printed none.

## Cause

Only an orderly end logged it.

## Fix

It is logged before the first byte is fetched.

## Cost

One more line.

## Test

`tests/known_issues/fixed/killed-restore-never-named-its-moment.py`.
