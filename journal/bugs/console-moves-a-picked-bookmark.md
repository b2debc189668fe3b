# The console moves a picked bookmark

**Found by** a model tester, in a browser. **State:** open.

## How it showed

A bookmark is picked in the console, and the page is left alone for half a minute. It then shows another time, and commands that depend on clocks.

## Cause

`ask()` in `node/web/console/picker.js` replaced a bookmark with its position, and then that with its time.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/wrong/console-moves-a-picked-bookmark.py` is expected to fail.
