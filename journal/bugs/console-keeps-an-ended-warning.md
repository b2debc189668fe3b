# The console keeps a warning that has ended

**Found by** a model tester, in a browser. **State:** fixed.

## How it showed

A time is picked in the console while its group's splitter is dead. The splitter returns, which makes that time exact, but the console goes on doubting it.

## Cause

`ask()` in `node/web/console/picker.js` kept every earlier warning, for the sake of those of `latest`.

## Fix

The picker keeps only the note that `latest` was held back.

## Test

`tests/known_issues/fixed/console-keeps-an-ended-warning.py`.
