# The console drops a bookmark's warning

**Found by** a model tester, in a browser. **State:** fixed.

## How it showed

A `gap` group's host dies and is given up, and a bookmark is made. The console says that it may lack writes, but after a reload it says that the moment can be restored, with no warning.

## Cause

`ask()` in `node/web/console/picker.js` put a bookmark's position into the page's address.

## Fix

The picker asks again by the bookmark's name, and keeps that in the page's address. It falls back to the position only once the name is gone, or means another moment.

## Test

`tests/known_issues/fixed/console-drops-a-bookmarks-warning.py`.
