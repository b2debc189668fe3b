# The console offers a bookmark that lies in a gap

**Found by** a model tester, in a browser. **State:** open.

## How it showed

A bookmark is made, and picked in the console, while a bypassed host has yet to report. The report puts it in a gap. But the console has replaced it with its position, so it stays green, and offers a rollback.

## Cause

`ask()` in `node/web/console/picker.js` replaced a bookmark with its position, which is the last write before it.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/wrong/console-restores-a-bookmark-in-a-gap.py` is expected to fail.
