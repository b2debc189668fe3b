# Writes that are saved during a copy are in no point

**Found by** a model tester, in the manual, which admitted it. **State:** open.

## How it showed

A clone's write is acknowledged as saved while its first copy runs, and its host is then lost. The clone has no point, so the write cannot be had, though the source's point is pinned and the log has the write.

## Cause

A volume's history has no base until its copy ends. A clone's log has every write, and its source is pinned, but no reader lays one over the other.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/loss/saved-writes-in-a-copy-have-no-point.py` is expected to fail.
