# An overloaded machine misses two bounds

**Found by** the system tests, [under load](../leads.md#ideas-that-are-not-built). **State:** open.

## How it showed

At a load of 300 on 32 cores, a clone stored half or more of its source again. A splitter of 32 stalled volumes once took 136 MB, where 128 are allowed.

## Cause

Not traced.

## What was tried

No fix has been tried.

## Test

The clone's test in `tests/system/test_fill.py` and the memory's in `tests/system/test_neighbours.py` fail only under such a load. None is expected to fail.
