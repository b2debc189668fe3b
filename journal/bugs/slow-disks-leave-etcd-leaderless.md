# Slow disks leave etcd without a leader

**Found by** a model that reviewed the code. **State:** open, for disks that become slow while their members run.

## How it showed

etcd elects no leader on disks that take over 250 ms to sync.

## The cause

The election timeout is short, to make failovers quick. A vote must be on disk before it is sent, so each election ends before its votes arrive. etcd takes the timeout only as a flag.

## What was tried

| Option | Verdict |
| --- | --- |
| A longer timeout for all | A node that crashes with etcd's leader must cost under 1 s, and an election takes one to two timeouts |
| A long timeout for one member | It refuses votes for that long after it last heard the leader, so it slows every election that needs it |
| Stay beside etcd, and start it again with a longer timeout after failed elections | Not built. etcd would no longer be the process that systemd and operators signal. And a member that restarts must pass the start rule, so a wrong guess during a partition would take down the members that are left |
| Let the process beside each member restart it when its syncs become slow | Not built. All would restart without a quorum, by the start rule, which [can lose commits](late-etcd-member-loses-saved-writes.md). A slow disk must not bring that about |
| Time the disk when the member starts | Built |

The timeout is three times the fastest of five syncs, from 250 ms to 10 s. So disks that are always slow now work, and after disks have become slow, restarting the members is a way on.

## Tests

`test_members_that_start_on_slow_disks_elect_a_leader` shows what is mended. [`slow-disks-leave-etcd-leaderless`](../../tests/known_issues/hangs/slow-disks-leave-etcd-leaderless.py) slows the disks later, and is expected to fail.

## Cost

One sync at each start. A member that starts while every sync takes over 83 ms keeps the longer timeout until its next start, and logs that.

The stalls of up to 15 s in repeated failovers, which were first listed with this, have nothing to do with etcd: see [leader-crashes-starve-shipping](leader-crashes-starve-shipping.md) and [the time of a failover](../failover-time.md#six-seconds-with-small-journals).
