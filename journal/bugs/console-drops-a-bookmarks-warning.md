# The console drops a bookmark's warning

**Found by** a model tester, in a browser. **State:** open.

## How it showed

A `gap` group's host dies and is given up, and a bookmark is made. The console says that it may lack writes, but after a reload it says that the moment can be restored, with no warning.

## Cause

`ask()` in `node/web/console/picker.js` put a bookmark's position into the page's address.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/wrong/console-drops-a-bookmarks-warning.py` is expected to fail.
