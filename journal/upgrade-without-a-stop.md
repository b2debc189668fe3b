# An upgrade without a stop

## The problem

Each release had changed the protocol, and each upgrade had stopped every application. The release after 0.3.0 changes the log's records, the splitter's start and most messages, and 0.3.0 was written with no thought of it. Its splitter hands its clients over only if its requests are answered **and** its cluster answers (`require_cluster`). So once the old nodes are gone, a busy old splitter can never be replaced: splitters must go first, and cannot work until the nodes have followed.

## Options

Only the last was built.

| Option | |
| --- | --- |
| New nodes also speak to old splitters | Hosts could be upgraded at leisure. But the nodes would keep the old frames, the calls that roll a primary forward, and the rules behind them, which this release deletes. The nodes would still have to restart together, and that stall opens a gap in a `gap` group |
| New splitters speak both | The same code, on the other side |
| A proxy that translates | The same again, and a hop in the write path |
| Everyone acts at an agreed time | No coordination code. But a host that was missed, or whose handover is refused, is found out only when the nodes are gone |
| **A two-phase commit among the new programs** | No old message is kept. It asks an old node only for its version |

Three things that 0.3.0 already did made it small.

- **A replacement has a point of no return at its very end.** A successor that has the clients' sockets and has not said "ready" has prepared, in the sense of a two-phase commit. The old splitter is its abort path, for 15 s.
- **A node ends when it leaves the list**, and its unit restarts it. So one transaction restarts every node, and nobody needs a shell on all of them in the same second.
- **A `slow` group never goes alone**, and a splitter records that durably. We first meant to teach the new splitter to be patient during an upgrade. That covers only new splitters. Changing the policy covers a host that is missed or reboots on the old release too, with no code in the splitter. Its price is that `gap` groups wait for a stalled cluster during the upgrade.

Hosts can reach only the nodes' addresses, and not etcd. So the coordinator is a node that has been restarted early.

## What failed

The first version passed the plain upgrade at once, and failed three of the fifteen kills.

| Kill | What happened | Fix |
| --- | --- | --- |
| A prepared node, before the switch (two tests) | It came back as the new release, and waited. Of three nodes one was left, so writes stopped, the old splitters refused to hand over, and the upgrade could go neither on nor back | The reload keeps the running program, and a process that restarts before the switch runs that. It also lets a host that reboots serve |
| A new splitter that held | Its old one took the clients back within milliseconds. The coordinator still counted it, switched, and stranded the old one | Each splitter says again that it holds, just before the switch |

We had guessed that a second reload would rescue a stranded old splitter. It does only if that has not started its volumes again, and it is too quick for that. So a window remains, from the last word of the splitters until the old nodes end: a new splitter that dies just then costs its host a restart of the splitter. No data is lost.

A node that restarts before its reload has no old program to run, so the first failure remains for it. We had thought that writes would then wait only until the switch. Its known-issue case showed that the switch never comes: the old splitter refuses to hand over, and `varve upgrade` exits with 1. A splitter that was then restarted ran its kept old program, and was waited for again. Starting that node on the old release let writes go on.

The rule of 0.3.0, to shut out the old release once most of its nodes do not answer, is gone. A node that was only cut off, or was the first to boot, could have switched the cluster under running splitters.

## No old splitter serves on after the switch

Both failures that remained had one cause: an old splitter had a veto, even when it could serve nobody. Now the switch does not wait for a host whose log has no working copy, and a successor ends an old splitter that refuses after the switch.
Only a node that answers as the new release, or is named in `--without`, counts as absent. One that is merely slow must not cost clients their connections.

| For a successor that dies | |
| --- | --- |
| Let the old splitter exit before the switch | It closes the window. But if one host then fails, all the others hold clients that they cannot give back. Not built |
| Have the supervisor restart it | It does not know of the process until the old one has named it |
| **A shell that waits on a pipe, and runs the command again** | 30 lines, and only during an attempt. If both die, a reload now works |

We guessed that SIGTERM would be a clean stop. With a waiting write it is not: the last old node had saved the write, the primary lacked it, and the new splitter refused the volume as after a power cut.
But it has just seen the old one serve that primary, so no acknowledged write can be missing. It keeps the primary, and copies it inside a gap. In the test the new splitter served 37 s after the switch: 20 s for two refusals of the old one, and 13 s for its stop.

## A slow handover

On a busy machine, old splitters took over 4 s to hand over. We delayed each of their syncs by 0.45 s with strace, and the switch was called off as in CI. In those 4 s the old splitter synced a primary six times, one after another, and its state directory besides.
It repeats the sync up to four times until one takes under 50 ms, so a slow disk gets the most. No client was held meanwhile: the limit was counting time in which nobody waited.

The 4 s now begin when the first host holds. After a slow attempt they are 8 s, and slow attempts are repeated until `--timeout`. We cannot allow much more, since 0.3.0 kills a successor that has held its clients for 15 s.
So a host that is always over 8 s slower than the fastest one still holds the upgrade up.

## What it costs

The longest wait of any write, with three nodes and two hosts as processes on one machine that others kept fully busy, in a development build, with a supervisor that looks every 0.5 s:

| | Longest wait |
| --- | --- |
| No fault (three runs) | 0.7 s, 1.5 s, 2.5 s |
| With a kill or a reboot | 0.7 to 3.2 s |
| An attempt that is called off | 4.0 s |
| All thirty tests, at a load average above 100 on 32 cores | 1.1 to 4.8 s |

Twelve nodes and 100 hosts in 51 groups, one of them under pgbench, were upgraded once on that machine, at a load average above 100. None of the load's 10,707 writes failed, and the longest waited 6.6 s. No gap opened, every restore was exact, and PostgreSQL recovered from a bookmark after the switch. The waits of pgbench itself were not timed. We have no figure from an idle machine.

A replacement that has to wait for the cluster still holds a `gap` group: [that bug](bugs/stall-during-a-replacement-holds-a-gap-group.md) is untouched.

## A second model's check

A node that restarts before its reload is no limit, and stays an open row: the package could keep the old program, or reload it. A host that is always slow is listed as by design. Its bound is in programs that are already released, and it only delays the switch.
