# A fast leader's lost write is no stray

**Found by** its author, by reading. **State:** open.

## How it showed

A write that a log has lost is not kept for `rescue` if its leader's clock was ahead by more than the whole gap.

## Cause

[A node drops a write](../strays.md) whose label is an exact moment of history. It does not ask whether the clocks refuse that time.

## What was tried

No fix has been tried.

## Test

None: it is by reading, and no case has been written.
