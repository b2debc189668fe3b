# Where a node's CPU and downloads go in a burst

## The problem

A burst brings a node of 8 cores 273 MB/s, and it has 36 MB/s of uplink. It ships the lesser of `cores / CPU for a byte` and `uplink × ratio`.
With both full, a CPU second is worth 36 / 8 = **4.5 MB of uploads**. Work that saves less should stop, and work that saves more should go on.

| Work | MB saved for a CPU second |
| --- | --- |
| Unfolding | 6 to 28 |
| Fine anchors | 11 to 35 |
| zstd 4 instead of 3 | 5 to 9 |
| zstd 6 instead of 4 | 3 to 4 on new text. On the whole mix, 6 instead of 3 gave 1 or 2 |
| zstd 9 instead of 6 | About 1 |
| Sorting text | Under 1, by its 100 ns a byte |

The old dial timed single stages, and asked whether each was busy for three quarters of the time. So it stayed at zstd 6 while the cores were full of other stages.
With lanes no stage has a thread of its own, and those times mean nothing.

Unless noted, figures are from single runs of `bench.burst` on the tuning capture, on 12 cores of a machine whose other cores and disk were busy.

## The dial

`LoadMeter` asks what limits the node, and `EffortDial` walks the table above from the bottom. The rules are in [the design](../docs/design/reduction.md#effort).

| Sign of full cores | |
| --- | --- |
| The process's CPU time | Not built. It looks low when other processes have taken the cores, and the simulator has none |
| Lag | Not built. A calm node's batches are 15 s old, and in the burst they were 0 to 4 s old, since the backlog waited for uploads |
| **An empty job every 25 ms: did it wait 2 ms?** | It read 0.7 to 0.8 with 7.5 cores busy, and 0.2 to 0.6 with 4 or 5 |

| Run | The dial chose | MB/s | Ratio | CPU s/GB |
| --- | --- | --- | --- | --- |
| Warm, 36 MB/s, one VM image, journals of 1 GiB | Mostly zstd 6, which took 26% of the leader's time | 206 | 6.0 | 26.2 |
| Warm, no cap, no image, 400 MB/s offered for 11 s | zstd 3 after 2 s, which took 14% | Hosts wrote 381 | 6.9 | 19.9 |
| Flash of a fifteenth, 36 MB/s | Mostly zstd 6 | 127 | 3.95 | 31.3 |

So a node whose uplink is full spends more than 24 s/GB, on purpose: those cores would be idle. The old dial was not run beside the new on the same lanes.

We hoped that other zstd parameters would give level 6's size for less. They all lay near the line between the levels. These are the sizes of frames' literals, and of programs:

| | LevelDB | Redis | Logs | Programs | ns a byte of logs, best of five |
| --- | --- | --- | --- | --- | --- |
| Level 1 | 0.453 | 0.437 | 0.316 | 0.347 | 2.5, once |
| Level 3 | 0.404 | 0.383 | 0.290 | 0.303 | 3.8 |
| **Level 4**, which effort 3 now is | 0.395 | 0.372 | 0.286 | 0.298 | 4.5 |
| Greedy, matches of 6 bytes | 0.392 | 0.366 | 0.280 | 0.295 | 7.4, once |
| Level 6, matches of 6 bytes | 0.384 | 0.358 | 0.269 | 0.287 | 9.8, once |
| **Level 6** | 0.379 | 0.355 | 0.269 | 0.282 | 9.6 |

In a running node, level 4's 2% was lost in the noise: 3.87 with it and 3.93 without, while the dial moved between two efforts.

## Borrowing

Batches are matched in order, so one that waited two round trips for the store held up all later ones. And on databases a node downloaded 0.2 to 0.3 of the hosts' bytes for nothing.

| Option | |
| --- | --- |
| No borrowing | 11% faster in a prototype, but an update that reaches every node is uploaded by each |
| One cap on all downloads | Not built. That update is all duplicates, and needs up to a byte for each of the hosts' |
| Handing late frames to the next batch | Not built. They were fetched for other data, and would need guarding against sweeps for longer |
| **An allowance, from which other nodes' duplicates are exempt** | Downloads were 0.05 to 1.9% of the hosts' bytes in five runs of the mix |

A batch that is largely other nodes' duplicates still waits for the store. A database that is in no node's cache now warms mostly from its own writes. Borrowing all of a volume of 1 GB had raised its ratio from 14.7 to 21.4, and that gain is given up.

## Giving way to hosts

Timers, signals, yields, interrupts and changes of class were a tenth of a leader's samples. A small program imitated a node on 8 cores: a loop with 8,000 requests a second, and jobs of 0.5 to 10 ms.

| Compute threads | Work done, in three runs | The loop's p99, ms |
| --- | --- | --- |
| Niceness 10 | 5.5, 7.1, 7.2 | 13, 6, 23 |
| The idle class for each job, offering the core every 0.5 ms, as before | 4.0, 6.5, 6.5 | 0.8, 0.6, 0.7 |
| Every 1 ms | 4.5, 6.7, 6.7 | 1.2, 0.7, 1.6 |
| Every 2 ms | 5.3, 6.9, 7.1 | 1.3, 1.3, 1.2 |
| Never | 6.7, 6.9, 7.2 | 1.0, 0.6, 0.6, but a p99.9 of 1.7 to 3.4 |
| Staying in the class between jobs, every 1 ms (`44323358`) | 7.0, 7.0, 7.2 | 0.6, 0.6, 0.6, and a p99.9 of 1.3 to 2.1 |

The low first runs probably met other processes. So staying gains 8%, and giving way then costs about 1%. The old cost of a quarter was measured with 32 threads on 8 cores.
The batch class at niceness 19, with slices of 0.1 ms for the loop, gave a p99 of 6.8 ms.

**Staying was built, and taken out again.** On a machine with a load of over 100, nodes stopped answering for seconds, and 12 of the first 25 upgrade tests failed. Three of those tests were then run side by side with each build:
with staying, nodes timed out 11 times and new splitters went on alone 6 times; without it, and before the lanes, never. The load was then 400, so all nine tests still failed, by long waits. The likely cause is that a thread of the idle class now held the pool's mutex, which the loop takes too.
The small program had no crowded machine. So giving way still costs about 9%. A queue that the loop can fill without a lock might make staying safe.

**Offers were later cut to one in 2 ms.** `reducer-bench` on the mix of the burst, with its jobs in the idle class as a node's are, twice each, side by side on three cores each of an idle machine:

| | CPU s/GB |
| --- | --- |
| An offer every 0.5 ms | 26.3, 27.2 |
| **Every 2 ms** | 24.2, 24.9 |
| No idle class | 24.8, 24.7 |
| That, with jemalloc's `thp:always` | 24.1, 24.8 |

So nearly all of the cost was the offers. By the table above the loop's p99 rises by 0.6 ms while every core is busy, when a quiet group's is over 10 ms for other reasons. That was not measured again in a node.
Huge pages for the allocator gained nothing that these runs can show, and would round every idle node's memory up. They were left out.

## I/O, the loop and the allocator

At 381 MB/s, the leader's threads other than the compute pool take 2.8 s/GB, and the follower 1.5. In the pool the kernel takes 1.9, and copies and the allocator 1.3. That is 7.5, against a floor of 5.
An earlier profile had 19.5, with the whole lab on the node's cores and a fifth of the rate.

| Suspect | Found |
| --- | --- |
| Reading and expanding the journal | A batch of 90 MB takes 10 to 70 ms. It is no limit |
| Page faults | 0.6 to 1.2 s/GB, in runs so short that the cache is still growing |
| Keeping freed memory for 10 s | Saves the 0.3 s/GB of jemalloc's thread. Faults did not fall, and the node peaked at 5.1 GB. Not kept |

## A quiet group's p99: missed

It should stay within 2 ms of its usual value. At about 270 MB/s it goes from 1.3 to 2.2 ms to 11 to 15, even with every file in memory. Five seconds of the loops' switches and stacks show:

| Loop | Time in stretches of over 2 ms without a poll | Of that, without a core |
| --- | --- | --- |
| The leader's | 847 ms, up to 16 at once | 19 ms |
| The follower's, which shared four cores with the hosts and the store | 604 ms | 226 ms |

So compute threads are not in the way. The leader's one loop is about half busy, and its work comes in lumps: TLS and sockets for the loud groups (250 ms), waking threads (124), and the shipper's steps.
Letting woken threads wake the others cut the loop's samples in `futex` from 172 to 122. The p99 stayed: 15.4 before, and 14.8 after.
What is untried is a second loop for shipping, TLS off the loop, and a follower with cores of its own.
