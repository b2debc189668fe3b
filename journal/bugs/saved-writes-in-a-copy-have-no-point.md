# Writes that are saved during a copy are in no point

**Found by** a model tester, in the manual, which admitted it. **State:** fixed.

## How it showed

A clone's write is acknowledged as saved while its first copy runs, and its host is then lost. The clone has no point, so the write cannot be had, though the source's point is pinned and the log has the write.

## Cause

A volume's history has no base until its copy ends. A clone's log has every write, and its source is pinned, but no reader lays one over the other.

## What was tried

These were weighed, and none was built.

| Option | Why not |
| --- | --- |
| Acknowledge no write until the copy ends | The application would stand still for hours, which `protect` exists to avoid |
| Lay a clone's history over its source's point | A timeline keeps a range of zeros as no range. So what a client has zeroed cannot be told from what has yet to be copied, and the source's bytes would come back there. It needs a new timeline format, and every reader to know two groups |

In a first copy or a recopy, the bytes that have not been sent are on the lost disk alone, so no whole moment can exist.

## Fix

[`varve rescue`](../strays.md) gives the ranges that the application has written since the last point, with their bytes. The timeline's changes do tell a zeroing from a range that is yet to be copied, so no format changed. Over a clone's source, that is the whole volume. These writes are still in no point.

## Test

`Rescue.GivesTheWritesOfAFirstCopyAndNothingThatItHasCopied`, and [the case](../../tests/known_issues/fixed/saved-writes-in-a-copy-have-no-point.py), which now asks for the rescued bytes.
