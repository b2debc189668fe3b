# A `gap` group hangs after a large write

**Found by** a model tester of the commands and clients. **State:** open.

## How it showed

While the cluster is out of reach, a `gap` group's write of over 4 MiB can hold up the next until it is back.

## Suspected cause

A write of over 4,200 KiB is not copied, so the dead link keeps its buffer after the write has been answered inside the gap. That buffer counts against the group's [reserve](bug-gap-group-hangs-behind-a-slow-one.md).

## Test

[`gap-group-hangs-after-a-large-write`](../tests/known_issues/hangs/gap-group-hangs-after-a-large-write.py) is expected to fail.
