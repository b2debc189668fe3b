# Scheduled bookmarks fail in silence

**Found by** a model that reviewed the code. **State:** open.

## How it showed

Scheduled bookmarks can fail or be skipped while all is green.

## Suspected cause

The schedule only logs a failure, and records neither that nor a skipped turn (`node/hosts/bookmark_schedule.cc`).

## Test

[`scheduled-bookmarks-fail-in-silence`](../tests/known_issues/truth/scheduled-bookmarks-fail-in-silence.py) is expected to fail.
