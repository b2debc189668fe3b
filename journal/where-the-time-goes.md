# Where the time goes, at full size

## The question

The customer's load last ran on separate machines with 0.1.0. On one machine its p99 is mostly that of one shared disk, and a burst of 3 GB/s does not fit at all. So only
separate machines can say what binds today: in 600 MB/s, in the burst, and when a node loses power in the burst. The smallest cluster that answers it is the customer's own.

## The runs

Twelve nodes of 8 cores, three members of etcd, the lab's store in the memory of a machine of 8 cores, and 408 splitters on twelve machines of 6 cores: 204 groups, and 2,448 volumes
of 32 MiB. All are virtual machines on a tunnelled network, whose least round trip is 2 ms. Their hosts took up to 46% of their time. The uplink is 400 MB/s, the data reduces 4 to 1, and the settings are the defaults but for
`store.uplink` and journals of 14 GiB. The code is that of 49ddfdfa. Each case ran once, on a new cluster. **The rates and counts are the customer's; the sizes and times are not:** the store had room for 29 GB, so there are 82 GB of
volumes and not 180 TB, and the burst lasts 28 s and not 20 minutes. No history expired.

Every machine ran `bench.machine_use`, beside `bench.estate hosts` or `observe --statuses`. `bench.where_time_goes` made the figures. After each run all 204 groups were restored from the store alone, and
equalled their primaries. No gap opened.

| | 600 MB/s for 150 s | 15 s of that, then 3 GB/s for 28 s | The same, with a node killed 12 s into the burst |
| --- | --- | --- | --- |
| Written; uploaded, GB | 89.9; 23.0 | 84.1; 21.8 | 84.2; 21.7 |
| Acknowledged, MB/s | 599 | **2,657 of 3,000** | **2,663 of 3,000** |
| **From the first write until all is in the store** | **164 s** | **78.5 s** | **81.4 s** |
| The limit | 150.4 s | 63.6 s | 63.5 s |
| Over the limit | 1.09 | 1.23 | 1.28 |
| Host machines had their writes saved: half, 90%, the last | 150.0, 150.2, 150.3 s | 43.3, 43.4, 43.7 s | 43.4, 43.5, 43.6 s |
| Nodes had shipped: half, 90%, the last. Looks were 2 s apart | 154, 164, 164 s | 78.5, 78.5, 78.5 s | 81.4, 81.4, 81.4 s |
| Host machines had restored and compared, from the first's start | 49, 61, 63 s | 45, 60, 61 s | 48, 59, 60 s |
| The limit for that | About 23 s | About 25 s | Not counted |
| A write of up to 64 KiB, p50: the median machine's (the worst's) | 9.8 (14.6) ms | 164 (613) ms | 130 (480) ms |
| Its limit, the network alone | 4.8 (7.3) ms | 7.0 (10.2) ms | 7.3 (10.2) ms |
| The same, p99 | **76 (150) ms** | **11.7 (20.5) s** | **9.3 (14.3) s** |
| Its limit | 24 (45) ms | 36 (118) ms | 36 (69) ms |
| The longest wait, once sent | 0.73 s | 9.0 s | 6.3 s |
| Changes of epoch, until all was shipped | 95, and 21 of them under load | 234 | 89 |

**How the limits were counted.** A write cannot be shipped before it is made, and then needs two requests to the store, of 0.18 s on average. In the burst the uplink binds: 75.1 GB at the 3.86 that was reached take 48.6 s, after the
first 15. A better ratio would lower that limit. A restore needs only what is live, which we estimate from what it wrote: 36 to 40 GB, or 9 to 10 through the link. A write needs two hops and back, which `bench.round_trip` timed
under the same load, with no cipher and no sync. Waits count from when a write was due. The load stops on time, so the 11% that the hosts could not send in the burst were never written.

### Until 90% were done

Medians over the machines, with the highest in brackets. A *queued* thread could run, but had no core.

| | 600 MB/s: nodes | Hosts | The burst: nodes | Hosts | Shipping the rest: nodes |
| --- | --- | --- | --- | --- | --- |
| Computing in programs, % | 12 (15) | 13 (17) | 19 (27) | 26 (31) | 17 (25) |
| In the kernel, % | 23 (26) | 29 (32) | 32 (35) | 49 (52) | 18 (20) |
| Idle, % | 51 (74) | 35 (51) | 38 (53) | **9 (18)** | 54 (93) |
| Idle while waiting for the disk, % | 2 (3) | 8 (10) | 1 (2) | 8 (10) | 2 (3) |
| Taken by the machine's host, % | 8 (20) | 10 (25) | 5 (20) | 5 (41) | 4 (15) |
| The disk was busy, % | 53 (56) | **74 (80)** | 36 (46) | **95 (96)** | 30 (34) |
| Written to it, MB/s | 97 | 85 | 218 | 307 | 72 |
| Sent; received, MB/s | 38; 47 | 22; 0 | 116; 198 | 90; 1 | 36; 2 |
| Sending: cores of the tunnel | 0.91 | 0.45 | 1.32 | 0.66 | 0.45 |
| Event loops ran, cores. A node has one | **0.60 (0.73)** | 0.87 | **0.86 (0.93)** | 1.62 | 0.40 |
| They were queued, cores | Under 0.1 | **1.35 (3.1)** | Under 0.1 | **13 (22)** | Under 0.1 |
| Threads that write primaries ran; were queued | | 0.65; **1.6** | | 1.07; **11** | |
| Reduction ran; was queued | 0.67; 0.53 | | 1.12; 1.39 | | 1.15; 0.69 |
| The uplink carried, MB/s | 154 | | **249** | | 370 |

With the kill these are the same to within a few points, but that the uplink carried 337 MB/s afterwards. In a restore the hosts were two thirds idle, the link carried about 300 MB/s, and 17 GB came down.

### Why the last were last

| Phase | Why |
| --- | --- |
| Saving | No machine finishes late, since the load stops on time. The slowest machines were those whose hosts took most: at 41 and 39% they carried 177 and 167 MB/s of 250, and at under 3% they carried 219 to 245. In the steady run the four with the highest p50 had 12 to 25% taken, and the three with the lowest 1 to 5% |
| Shipping, steady | The uplink was idle. A node's last, partial batch waits out its 15 s. That is nearly all of the distance to the limit, and it is by design |
| Shipping, burst | None is last: the nodes share the uplink so that they end together. The 15 s over the limit are lost early. Batches wait before the burst, and in it the link carried 200 to 335 MB/s. The store's machine then had a quarter of its time taken and six threads queued, so part of that is the stand-in's |
| Shipping, with the kill | **One node committed nothing for 37 s, while it uploaded 1.1 GB.** Its backlog stood at 5.4 GB, and went in one step. That looks like one stuck upload, behind which every later commit waits. Nothing was logged, and it is not traced |
| Restoring | Every machine fetched the same 1.4 GB, and took 35 to 62 s. That did not follow the time that was taken from it. We guess at a few slow requests to the store, and did not measure it |

## What it says

1. **The hosts bind, by their cost for each write.** A splitter took 26 to 35 CPU s/GB at 1.5 MB/s each, and 13 to 18 in the burst, against 8 to 9 when a few busy ones share a machine. At 2,400 writes a second a machine's disk is three
   quarters busy, and writes 1.7 times the load. Each write wakes a loop and a worker, and syncs an intent and a primary that no other volume shares. A real host has a machine to itself, and not a thirty-fourth, so the queues here are
   partly the benchmark's. The work for each write is not. With 0.1.0, which did not sync primaries, smaller machines carried the 3 GB/s, and p99 was 2 ms over the network's.
2. **A node's one loop is next.** It is 60% busy at a fifth of the burst, and 86 to 93% in it, while over a third of the machine idles. More cores will not help that.
3. **The balancer moves logs when it costs most.** With no fault, it made 105 moves from the start of the burst's run until all was shipped, and two nodes came to lead nothing. That run's longest wait was worse than that of the one with a kill.
4. **One slow upload should be sent again early,** since commits go in order.
5. **A restore fetches about twice what is live.**

## Since then, on one machine

The runs above have not been repeated. [On one machine](nothing-in-the-loops-way.md#the-merged-code-beside-050), with cores and a modelled disk for each party, 600 MB/s shows the first two again:

| At 0.6.0 | Varve | A minimal program with the same hops |
| --- | --- | --- |
| Splitters, CPU s/GB | 12.5 to 12.8 | 5.6 to 5.8 |
| Their threads' wake-ups for each write | 2.4 | 1.4 to 1.5 |
| Nodes, CPU s/GB. Only Varve's reduce and ship | 20.6 to 21.3 | 5.5 to 5.6 |
| p50, ms | 2.4 to 2.5 | 1.0 |

The cost of a write has not fallen. System calls are little of it, and each wake-up that could go guards a promise. A busy node's loop now has a core to itself, and no longer touches fresh huge pages.

## What it found besides

Real clocks and a real network refuse sound times, which no lab on one machine had shown. No clock was stepped, and they were within 15 ms of each other when we looked. Yet leaders logged steps of 4 to 9 ms, and after the run with the kill **52 of the 204
groups had times under load that were not listed as restorable**: 0.03 to 1.06 s with no fault, 72 to 93 s for nine groups, up to the failover, and the whole run for the eleven groups of one healthy node. Restores of five such times were
tried, and refused. [evidence-against-labels.md](evidence-against-labels.md) has what was done about it. These runs have not been repeated since.

`status` also knew no lag for 58 s of the burst, for up to 23 groups that had just moved: see [the bug](bugs/lag-is-unknown-in-a-burst.md).
