# The console moves a picked bookmark

**Found by** a model tester, in a browser. **State:** fixed.

## How it showed

A bookmark is picked in the console, and the page is left alone for half a minute. It then shows another time, and commands that depend on clocks.

## Cause

`ask()` in `node/web/console/picker.js` replaced a bookmark with its position, and then that with its time.

## Fix

The picker asks again by the bookmark's name, and keeps that in the page's address. It falls back to the position only once the name is gone, or means another moment.

## Test

`tests/known_issues/fixed/console-moves-a-picked-bookmark.py`.
