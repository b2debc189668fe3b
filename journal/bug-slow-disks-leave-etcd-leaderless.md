# Slow disks leave etcd without a leader

**Found by** a model that reviewed the code. **State:** open.

## How it showed

etcd elects no leader on disks that take over 250 ms to sync, and repeated failovers stall hosts for up to 15 s.

## Suspected cause

The election timeout is short, to make failovers quick, and fixed. A vote must be on disk before it counts, so each election ends before its votes arrive. The timeout could grow after failed elections.

## Test

[`slow-disks-leave-etcd-leaderless`](../tests/known_issues/hangs/slow-disks-leave-etcd-leaderless.py) is expected to fail. It does not cover the stalls in repeated failovers.
