# The console offers a bookmark that lies in a gap

**Found by** a model tester, in a browser. **State:** fixed.

## How it showed

A bookmark is made, and picked in the console, while a bypassed host has yet to report. The report puts it in a gap. But the console has replaced it with its position, so it stays green, and offers a rollback.

## Cause

`ask()` in `node/web/console/picker.js` replaced a bookmark with its position, which is the last write before it.

## Fix

The picker asks again by the bookmark's name, and keeps that in the page's address. It falls back to the position only once the name is gone, or means another moment.

## Test

`tests/known_issues/fixed/console-restores-a-bookmark-in-a-gap.py`.
