# One hung primary keeps the host from starting

**Found by** a model tester of the clients. **State:** open.

## How it showed

A splitter that starts while one primary's file system hangs serves no volume.

## Suspected cause

The splitter opens its primaries one by one on its event loop (`host/service/station.cc`). The [small read](bug-small-read-of-a-stuck-disk-stops-the-host.md) that blocked the loop in the same way is fixed.

## Test

[`one-hung-primary-keeps-the-host-from-starting`](../tests/known_issues/hangs/one-hung-primary-keeps-the-host-from-starting.py) is expected to fail.
