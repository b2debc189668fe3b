# The console keeps a warning that has ended

**Found by** a model tester, in a browser. **State:** open.

## How it showed

A time is picked in the console while its group's splitter is dead. The splitter returns, which makes that time exact, but the console goes on doubting it.

## Cause

`ask()` in `node/web/console/picker.js` kept every earlier warning, for the sake of those of `latest`.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/console-keeps-an-ended-warning.py` is expected to fail.
