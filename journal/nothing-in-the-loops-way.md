# Nothing in the loops' way, and the cost of a write

## The problem

The main figure counts only while p99 is at most 5 ms at 600 MB/s, and no run had shown that. On one machine the figure had mostly been [one overloaded disk's](write-path-floor.md). A splitter also took twice the CPU of a minimal
program with the same hops, cipher and syncs, and [on separate machines](where-the-time-goes.md) that cost binds first, and then a node's one loop.

## A fair benchmark

`bench.floor` gives hosts, each node, and etcd with the store cores of their own: 11, six times 3, and 3. Each file is in memory, and each sync takes 100 µs. The *floor* takes turns with Varve. What the model gets wrong:

- A write's copy into the file takes the writer's CPU, where a disk would use DMA. That is 9% of a node's loop, and about a third of the threads that write primaries. The floor pays it too.
- A sync takes as long however many are under way, and never stalls.
- The whole customer is on 32 cores, of which about 25 are busy. The hosts' 11 are nearly full, with 16 splitters and the load. So part of each wait is still the benchmark's.

## What a profile showed

These are from `perf` on a crowded machine: three nodes and three splitters at 120 MB/s, and for the counts a build with `-O1` at 15 MB/s, where few writes share a step.

| For each write | A host | Two nodes |
| --- | --- | --- |
| System calls, without the model's own | 25 | 26 |
| Of those, epoll's | 11 | 16 |
| Threads that sleep and are woken | 4.9 | 3.8 |

A splitter's loop is woken by the request, by the end of the intent, by the leader's answer and by the end of the batch. The primary's thread is woken by its job and by the sync. The floor has three of those six.

**Wrong guess: that halving the system calls would halve the cost.** Nearly half of them are epoll's, since Asio asks the kernel again before each wait and once more between handlers. But outside of sleeping they take 2.4% of a loop's time.
A loop with its own epoll was therefore not built. The profile is flat: but for LZ4, no function of Varve's or of a library's has more than copying's 4 to 7%. Our reading is that every wake-up finds cold caches.

| Of a splitter's loop, % | | Of a node's loop, % | |
| --- | --- | --- | --- |
| Varve's own code, and the allocator | 22 | The same | 29 |
| Reading the client's socket | 15 | TLS | 13 |
| LZ4 and its check | 14 | Sending and receiving | 14 |
| Sending, and TLS | 17 | Copies, and the model's writes | 16 |

It did show three stalls that were ours:

| Seen | Cause | Now |
| --- | --- | --- |
| A node's loop stood for 9 to 12 ms, three times in 10 s, in a write to its disk | Each direct write under way borrowed a whole huge page, even for 4 KiB. At each new high mark the loop touched a fresh one | A copy under 256 KiB uses ordinary memory. A larger one is made on a thread, which also takes the caches' writes off the loop |
| Page faults were 29% of reduction's time, two thirds of them for frames' slabs | Partly a cache that was still filling. But a batch's slabs fall empty together, and all but one were unmapped | Up to 256 MiB of them are kept |
| The other third were small pages | The allocator gave memory back after 1.5 s, and batches come less often | 10 s, on a node with 12 GiB or more |

## Trials, on an idle machine

`bench.floor --jobs steady --rounds 2 --steady-seconds 6 --warm-up 10 --journal-size 1GiB`, on 32 cores, with switches in one build that was `b0338a32` otherwise. Each row is one lab with two turns, and all were restored and compared.
The run with every switch off met its time limit, so the first row stands in for it. *Memory* is the first two rows above, in an earlier form: copies up to 64 KiB, and a thread that fetched pages for the larger ones.
*Off the core* then began at a tenth of the loop's time.

| | p50, ms | p99, ms | Stolen, s | Splitters, s/GB | Nodes |
| --- | --- | --- | --- | --- | --- |
| Memory | 2.9, 2.7 | 9.2, 9.2 | 7.3, 6.6 | 12.3, 12.4 | 25.1, 23.6 |
| Off the core; quiet ends | 2.7, 2.4 | 8.0, 5.5 | 2.4, 0.5 | 12.4, 12.5 | 26.2, 23.0 |
| Memory; off the core; freed memory kept | 2.6, 2.2 | 6.3, 5.0 | 3.2, 0.4 | 12.6, 12.6 | 23.1, 21.8 |
| Memory; off the core; no intents or deposits | 2.4, 2.2 | 6.2, 5.2 | 4.8, 3.1 | 10.9, 11.0 | 24.0, 22.7 |
| Memory; the loop writes the primary; offers every 0.1 ms | 2.1, 2.1 | 360, 82 | 0.3, 0.4 | 10.7, 10.7 | 38.1, 31.1 |

| `--jobs burst`: 900 MB/s into three nodes of 6 cores | A quiet group's p99, ms | Nodes' loops wait for a core, µs a write | Nodes, s/GB |
| --- | --- | --- | --- |
| Every switch off | 14.2, 8.5 | 29, 9.2 | 16.8, 12.5 |
| Memory; off the core | 8.0, 5.5 | 7.5, 4.6 | 15.2, 10.9 |

To save runs, switches for hosts and for nodes shared a lab. So the CPU of each party shows a change by itself, and p99 does not. Stolen time differs too, and two turns are few.

| By itself | Gain | Kept |
| --- | --- | --- |
| Off the core | Loops wait for a core 0.4 µs a write in place of 1.0, in the means | Yes |
| Memory | 0.3 to 2 s/GB of the nodes' | Yes |
| Freed memory kept | 0.9 s/GB more. [An earlier trial](tail-latency.md#seen-in-the-traces-and-not-worth-curing) took 50 to 280 MB for it | Yes |
| Offering the core every 0.1 ms, which was the untried lead | **It costs 8 to 13 s/GB,** and the nodes fell behind | No |
| Quiet ends: the end of a batch wakes the loop only if a write or a flush waits for it | **Nothing.** At this rate the loop is woken by something else at about the same time | No |
| The loop writes the primary, through io_uring | 14% of a splitter's CPU, and four wake-ups in ten | No: see below |
| No intents and no deposits with the finisher. It breaks promises, and bounds what cheaper ones could gain | 12% | No |

The trials on hosts are in [a patch](patches/fewer-wake-ups-on-hosts.patch), which is not safe to use. A loop that writes the primary must also write the tally before it answers, and then a state directory that hangs stops every volume of the host.
Through io_uring that write goes to a kernel thread, which is the wake-up that was to be saved.

## Which core, and when

| Option | Why not |
| --- | --- |
| Bind the loop to a core | Nodes on one machine, or in containers, would choose the same one. And it is the others that must keep away |
| Always leave one core out | A third of a machine of three, also while a backlog drains and the loop has little to do |
| **Threads leave whichever core the loop is on, while it is busy** | Built. They look at the start of each job and at each offer, and make a system call only if the loop has moved |

The reserved core is wasted while the loop sleeps. So the rule asks that this is at most half a core, and a sixth of them all: on 8 cores reduction loses 6% at worst. A loop that is less busy has only the offers.
What it costs the rate of shipping when reduction binds was not measured.

## What was measured and left alone

**etcd's CPU is for each node and second, and not for each byte.** By its own metrics, with three nodes on a crowded machine:

| | Cores | Reads a second | Transactions | Notices to watches |
| --- | --- | --- | --- | --- |
| The nodes are paused | 0.19 | | | |
| Idle | 0.34 | 50 | 1 | 162 |
| 1 MB/s | 0.55 | 100 | 11 | 160 |

At 40 and 120 MB/s it took 0.7 cores. Each node has 14 watches on each of two members, and each hears of its progress twice a second. A note of a log's end takes a probe, the transaction and two reads that confirm it, five times a second.
Every request passes etcd's JSON gateway, and so TLS twice. Asking two members has about doubled it since 0.5.0. Dividing that by 600 MB/s gives the 3 to 4 s/GB, with the benchmark's own waits and questions in it. No write waits for any of it, and parsing the answers is about 1% of a node's loop.
One watch for each node would send it every group's notes, so that was not built.

**Asking the nodes' clocks** comes once for each commit to the store or read of the present, and one round serves all the logs that wait. No write waits for it. It does not show in the profile, where all calls between nodes have under 1%.

**A deposit with the finisher** is 9 to 11% of the primary's threads, and so 3 to 4% of a splitter. It copies the batch, and passes the descriptor that keeps the lock. Neither can go without losing what it guards.

**Journal space is not prepared further ahead.** Fresh blocks double a sync's time, but a journal meets them only until it has been written once: 8 GiB, or a quarter of a larger one. A real node does that in its first copies, and afterwards only when a backlog
sets a new high mark. Filling it while calm would help a benchmark that waits first, and would make every small trial write gigabytes. Filling it under load [gained nothing](tail-latency.md#stage-by-stage-at-600-mbs). This is reasoning, and no new trial.

## The merged code beside 0.5.0

Three runs each, in turn with `7a430f0c`, on an idle machine of 32 cores and the model's disks. The new code is `fc424dbf` for `steady`, and `5eaf2e73` for the rest. It has all of the release's changes, so the commits' gain is
[early writes'](primary-beside-the-journals.md#what-it-gains). Every volume was restored and compared.

    /usr/bin/python3 -m bench.floor --rounds 1 --jobs steady --steady-seconds 15 --warm-up 10 --journal-size 1GiB
    /usr/bin/python3 -m bench.floor --rounds 1 --jobs commit8k-log commit8k zipf8k seq256k --seconds 2 --warm-up 5
    /usr/bin/python3 -m bench.floor --rounds 1 --jobs burst --steady-seconds 5 --warm-up 4

| | 0.5.0 | Now | Goal |
| --- | --- | --- | --- |
| Sequential commits a second | 1,793; 1,789; 1,875 | 2,622; 2,450; 2,597 | |
| Beside qemu-nbd. The floor has 0.61 to 0.65 | 0.48; 0.47; 0.48 | 0.70; 0.63; 0.68 | 0.9: **missed** |
| Scattered commits a second | 1,818; 1,729; 1,709 | 2,396; 2,265; 2,292 | |
| Beside qemu-nbd | 0.51; 0.45; 0.47 | 0.61; 0.61; 0.58 | 0.7: **missed** |
| `zipf8k`, MB/s | 261; 290; 270 | 257; 265; 262 | |
| Beside the floor | 0.71; 0.74; 0.67 | 0.70; 0.69; 0.70 | 0.8: **missed** |
| `seq256k`, MB/s | 507; 579; 629 | 576; 498; 566 | |
| Beside the floor | 0.80; 0.82; 0.88 | 0.92; 0.72; 0.82 | 0.85: **missed** twice |
| A quiet group's p99 in the burst, ms | 54; 32; 12 | 7.7; 8.2; 10.4 | 5: **missed** |
| 600 MB/s: p50, ms. The floor has 1.0 | 2.1; 2.1; 2.1 | 2.4; 2.5; 2.4 | |
| p99, ms. The floor has 2.0 to 2.1 | 54; 8.7; 5.9 | 5.5; **661**; **1,200** | 5: **missed** |
| Splitters, s/GB | 11.8; 12.2; 12.2 | 12.8; 12.5; 12.5 | |
| Beside the floor's | 2.1; 2.1; 2.1 | 2.2; 2.2; 2.2 | 1.4: **missed** |
| Nodes, s/GB | 22.3; 20.3; 20.2 | 21.3; 20.7; 20.6 | |
| etcd, s/GB | 1.6; 2.0; 1.7 | 3.4; 3.3; 3.4 | |

Not taken in this set: eight writers and pgbench, which [have their own runs](primary-beside-the-journals.md#what-it-gains), and any real disk. So the changes above have been timed only on the model.

### Why p99 reached a second

The trials' turns of 6 s had hidden it. We suspected the reserved core, which takes up to a sixth of such a small node from reduction. **That was wrong, or not the whole of it:** without it the runs were worse.
These were each one turn of 15 s at `5eaf2e73`, and the counts are of lines in the nodes' logs, with the warm-up.

| | p99, ms | Stolen, s | Nodes that slowed hosts | Moves of logs |
| --- | --- | --- | --- | --- |
| Journals of 1 GiB, and no core reserved | 2,481; 1,366; 1,421 | 2.0; 5.7; 99 | 5; 6; 5 | 4; 4; 3 |
| Journals of 2 GiB, as built | 176; 9.6; 153 | 10; 2.5; 87 | None | 9; 7; 5 |

**So the seconds are hosts being slowed on purpose, as small journals fill.** A journal of 1 GiB holds about ten seconds of this load, and on three cores shipping does not free it in time. 0.5.0 met that less, or not at all: its logs were not read.
Which change of the release ships later or slower there is **not traced**. With 2 GiB nobody was slowed, but the machine's host was busy, and the balancer moved most groups. Those two were not told apart.

## The roofline, and what is left

A splitter's goal is 1.4 times the floor. Giving up intents, deposits and the primary's threads together would save about a quarter, by the sum of the trials, and all three guard a promise.
A node's loop sleeps only once in about ten events at this load, so a write's median is mostly turns of busy loops. Its profile has no large part. So the next step is a second loop for each node, and not a cheaper one.
Before that, the steady load needs a run with ample journals, after the balancer has settled.
