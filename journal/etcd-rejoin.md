# Starting an etcd member on a disk that may be old

This is the first design. Its rule for a start without a quorum stands. Its rejoin at every start was replaced by [a barrier](etcd-barrier.md).

## The problem

Raft is safe only if members remember. A member that returns with an old copy of its disk has forgotten entries that it
acknowledged, and nothing on that disk says so. With a member that was merely lagging it makes a majority that lacks
committed changes. In Varve those are placements and catalogue commits, so the loss would reach data.

## Options

| Option | Verdict |
| --- | --- |
| Start on whatever the disk holds, and rejoin only if it is empty | Reasoned: loses changes as above |
| Detect an old disk by a counter that rises at each start | Reasoned: misses a copy taken while the member ran, such as a snapshot of its virtual machine |
| Run etcd as a child, and rejoin if it panics because the leader is ahead of its log | Reasoned: a new leader forgets how far the member had come, so there is no panic when it matters. It also puts a second process between systemd and etcd |
| Always rejoin as a new member | Safe, but needs a quorum, and after a power cut there is none |
| That, and without a quorum start only a bare majority, freshest logs first | Built |

In a bare majority a leader needs every vote, so it has all that the freshest member has. The members compare the last
term and index of their write-ahead logs over the port that Raft will use, and then `varve etcd` becomes etcd. The
same exchange founds a cluster when all disks are empty, so there is no "first start" flag to leave set by mistake.

To see whether the order matters, the comparison was reversed once. The test with one old, one lagging and one fresh
disk then lost the group that only the fresh one held. With the right order it keeps it.

## What it costs

- Every ordinary restart changes the membership twice. For that moment the cluster has two members, and no spare.
- When one member is silent the other two wait five seconds for it, and then go on. If the silent one had the only
  fresh disk, and one of the two was old, changes were lost. Waiting for ever would instead keep a site down after a power
  cut that killed one machine. [The nodes now bear the two out](bugs/late-etcd-member-loses-saved-writes.md).
- It reads etcd's log format, though only two fields of two kinds of record.

## A wrong turn: recovering from the last disk

For a while `varve etcd --recover-alone` made one surviving member the whole cluster, with a warning that recent changes
might be lost. The simulator then put all of etcd back by a few seconds, which is what a lagging survivor does. In 1 seed
of 160 a restore returned wrong bytes: an old placement ended a log at an old epoch. A survivor cannot know whether it
lagged, so no warning makes that safe. The flag is gone. Adopting the bucket costs a gap and a fresh copy of each volume,
and is never wrong.
