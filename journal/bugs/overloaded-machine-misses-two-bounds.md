# An overloaded machine misses two bounds

**Found by** the system tests, [under load](../leads.md#ideas-that-are-not-built). **State:** fixed in part.

## How it showed

At a load of 300 on 32 cores, a clone stored half or more of its source again. A splitter of 32 stalled volumes once took 136 MB, where 128 are allowed.

## Cause

The clone's half is [a bug of its own](slow-node-stores-a-clone-again.md), and is fixed. The splitter's is not traced.

## What was tried

No fix of the splitter's memory has been tried. At `b48ea5ed`, on a busy machine, it took 109 to 134 MB, and too much in three runs of ten.

## Test

The memory's test in `tests/system/test_neighbours.py` fails only now and then. None is expected to fail.
