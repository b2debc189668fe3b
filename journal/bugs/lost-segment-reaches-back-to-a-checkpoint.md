# A lost segment spoils the idle time before it

**Found by** a model, [while it tested the mirror](../mirror.md#a-point-that-needed-a-later-segment). **State:** open.

## How it showed

A group makes a checkpoint, and gets a bookmark while it is idle. The next segment is then lost.

## Cause

A reference to a segment says where it ends, and not where it begins. So `segments_between` takes the next segment for any time after the last one's end.

## What was tried

See [the mirror's entry](../mirror.md#a-point-that-needed-a-later-segment). Adding the first record to each reference should close it.

## Test

`tests/known_issues/loss/lost-segment-reaches-back-to-a-checkpoint.py` is expected to fail.
