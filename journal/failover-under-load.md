# Failover on separate machines, and under load

## The problem

A write may wait 1 s when a node crashes, and 2 s when it goes silent. One machine [met both](failover-time.md). On separate machines a
check of the promises saw 1.85 s at a power cut just after a move, and 2.20 and 2.08 s at one-way cuts. In a burst, `bench.estate` saw 3.6 and 2.8 s.
Nothing said where the time went, so a new epoch's log line now gives the milliseconds of each step.

## What it was

| Cause | How we knew | Cure |
| --- | --- | --- |
| A new follower learned of its epoch only from etcd's watch | After a member's power cut, every watch on it was dead for 1.8 to 2.4 s. With lagging watches, the simulated case waited 23 s | The follower reads the placement if the watch is 50 ms late (d131b76) |
| A node that died while it owed an answer held a move until the call's timeout | Read; 3.0 s when simulated | Every call between copies ends when pings find the node down (d131b76) |
| The leader's own release spoiled the swap, and the whole tail was copied again | The two slowest groups of a traced power cut | The swap is tried again with the same copies (641eebf) |
| All of a node's logs restored their second copies at once | Copying a tail took 480 to 520 ms meanwhile, and writes were slow for 4 s | 1 MiB at a time for each node, with equal rests (641eebf) |
| A silent machine took as long to notice as a busy node | 1.0 to 1.1 s of every silent fault | About 0.45 s, see below (e6478fa, 550a00e) |
| A leader took 16 MiB beyond a stalled copy, and acknowledged none until all was copied | Three loud groups took 575 ms on one cold connection | 2 MiB, and 128 KiB once halted (e6478fa, 550a00e) |
| After a cut had healed, a log moved onto old links | 1.28 s, until the copy counted as late. We infer that the far end was still backing off | A path that was cut is not used again (7d88c1c). Tested only in the simulated world |

The logs of the three misses were not kept, so their cause is not proven. The first row fits: a follower that does not know its
leader leaves the failover to the hosts' complaints, which make several nodes race at about that time.

## What each step gave

Five nodes of 4 cores took 390 MB/s, which kept them about two thirds busy. The node that failed also ran etcd. These machines are silent for
about half a second when their power is cut, and only then refuse. Longest wait of a write, one fault for each figure:

| | Power cut | Cut off |
| --- | --- | --- |
| Before | 2.56 s | 1.79 s |
| 641eebf | 1.43 s | |
| e6478fa | 1.02, 1.14 s | 1.42, 1.01 s |
| And 128 KiB once halted, with a machine down after 0.5 s | 1.03 s | 1.14 s |

In the last power cut every epoch was open after 0.8 s, and the rest was working off the queue. The patience was then cut by 0.1 s more. That was
measured at [a light load](figures/failover.md#separate-machines), and not again at this one.

## Telling a silent machine from a busy node

Shorter timeouts for pings would fail busy nodes over. But a kernel acknowledges a packet and accepts a connection however busy the node is. So
a ping that had to be resent, followed by two connections that get no answer, is enough. A paused process still takes a second.

The price is that a network which stalls for 0.4 s now causes a failover. With twelve nodes of one core at saturation, no node was taken for down.
In one run of five nodes, the traffic of one pair stood still for a second while both loops ran, and four groups changed their epochs. That was by the old rule.

## What is left

- **The goal of 50 ms at p99 through a power cut** needs the outage to touch under 1% of the writes. One node of five holds a copy of 40% of the
  groups, so half a second in a stretch of 25 s is already 0.8%, before any queue.
- About 6 s after a fault at that load, writes waited up to 0.5 s again, for a second or two. New leaders ship their backlogs from disk then; that was not traced.
- A wait of 1.15 s came just after a group's follower moved, with no fault. Its cause is not known.
- CUBIC in place of BBR changed nothing that repeated.
