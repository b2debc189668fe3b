# A fill whose map has rotted overwrites an acknowledged write

**Found by** the model that built fills, [by reading](../first-write.md#what-is-left). **State:** open.

## How it showed

A splitter is killed just after a write to a half-filled disk, and the last entry of the fill's map rots. That looks like an entry which a power cut tore, so the fill goes on, and puts the old point's bytes over the acknowledged write on the live disk.

## Cause

A rotten last entry looks like one that a power cut tore, whose write was never acknowledged. The note tells them apart only if it is newer.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/loss/fill-overwrites-an-acknowledged-write.py` is expected to fail.
