# A whole estate

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

`-m bench.estate hosts` and `observe`, on separate virtual machines: 12 nodes of 8 cores, three more for etcd, the lab's slow store, and 408
splitters with 2,448 volumes of 32 MiB on 12 machines of 6 cores. The load is uneven, in an open loop, and reduces 4:1. The uplink is 400 MB/s.
Waits count from when each write was due. They are the median host machine's, with the worst one's in brackets. Each case ran once, at `49ddfdfa`.

The burst is cut from 20 minutes to 28 s, to fit the store, and a node is killed 12 s into it. After each run all 204 groups were restored from the store alone, and
compared. The machines' network is tunnelled, so `-m bench.round_trip` times two bare TCP exchanges of 8 KiB during the load.

| | 600 MB/s for 150 s | The burst | Goal |
| --- | --- | --- | --- |
| Acknowledged | 599 MB/s | 2.66 GB/s: **missed** | 3 GB/s |
| Writes up to 64 KiB, p50 | 9.8 (15) ms | 130 (480) ms | |
| The network alone, p50 | 4.8 (7.3) ms | 7.3 (10) ms | |
| Writes up to 64 KiB, p99 | 76 (150) ms: **missed** | 9.3 (14) s | 5 ms at 600 MB/s |
| The network alone, p99 | 24 (45) ms | 36 (69) ms | |
| Longest wait of a write, once sent | 0.73 s | 6.3 s | |
| Highest lag | 22 s | 58 s, and unknown for 23 s | 30 s at 600 MB/s |
| Busiest node over the mean, at the end | 1.20 | 1.14 | 1.25 |
| Requests to etcd, a second | 425 | 481 | Flat |

In the burst the host machines, with 34 splitters each, had no core or disk to spare. The waits at 600 MB/s leave out the first 20 s. `-m bench.machine_use` on each machine and
`-m bench.where_time_goes` show [where the time goes](../where-the-time-goes.md). The p99 with no network is in [the steady load's figures](write-path.md#steady-load).

`-m bench.moves` moves a group's leader 30 times under 50 MB/s, on one machine. In three runs the longest wait of a write was 34 to
46 ms (goal 100).

## A few nodes

`-m bench.estate hosts`, with assertions on. Three nodes also run etcd, and the journals are on loop devices. Ranges are over the host machines, and 8 or 9 groups
were restored and compared after each run.

| Nodes | MB/s for each | Writes up to 64 KiB, p99 in ms | The network alone | Longest wait, once sent | Goal |
| --- | --- | --- | --- | --- | --- |
| 3 of 8 cores | 50, in two stretches of 30 s | 24, 24 | 20, 81 | 85 ms | Within 2 ms of the network: **missed** in one |
| 5 of 4 cores | 50, for 20 s | 38 to 45 | 16 to 18 | 0.10 s | **Missed** |
| | 78, for 10 s | 50 to 61 | 19 to 20 | 0.12 s | |
| | 78, and a node's power is cut, in 25 s | 83 to 576 | 30 to 32 | 1.03 s | 50 ms, and 1 s: **missed** |
| | 78, and a node goes silent, in 25 s | 437 to 631 | 26 to 28 | 1.14 s | 50 ms: **missed**. 2 s: met |

The five nodes had 120 splitters on three machines, and were about two thirds busy at 78 MB/s. That is far below a node's share of the burst, which is 250.
They ran just before a silent machine's patience was cut by 0.1 s.

The three nodes had 40 splitters and the store on one machine, which was 70% busy. With 102 splitters there, p99 was 614 and 859 ms at the same rate, and 230 to 250 MB/s of
375 were carried.

## At 86 nodes

120 machines could not be had. The nodes have one core each, two groups and 2 MB/s of uplink. Each was offered 93 MB/s for 20 s, by host machines in
proportion. There was one run of each size, with assertions on, and each host machine's busiest group was restored and compared.

| | 12 nodes | 86 nodes | Goal |
| --- | --- | --- | --- |
| Carried by a node | 78 MB/s | 72 MB/s: 92% | 85% at 120 |
| Longest wait of a write, once sent | 1.9 s | 4.8 s | |
| Peak memory of a node, and of a splitter | 2.2 GB, 49 MB | 2.6 GB, 61 MB | 8 GB, 128 MB |

The load is uneven, so not every node was saturated. That and the lower offer keep these rates from being compared with the next table's.

## At 120 nodes

This is of release 0.1.0. The nodes have one core each. Host machines and the uplink are in proportion, with two groups and 2 MB/s of uplink for each node. Each size had one run at
saturation and one with kills, and a sixth and a third of the groups were restored and compared.

| | 12 nodes | 120 nodes | Goal |
| --- | --- | --- | --- |
| Carried by a node, when offered 150 MB/s for 20 s | 116 MB/s | 108 MB/s: 93% | 85% |
| Longest wait of a write then, once sent | 1.5 s | 3.7 s | |
| Peak memory then, of a node and of a splitter | 2.4 GB, 70 MB | 2.7 GB, 79 MB | 8 GB, 128 MB |
| Longest wait at 10 MB/s a node, in 10 s with no fault (twice) | 0.04, 0.09 s | 0.14, 0.30 s | |
| The same with a node killed (three times) | 0.15, 0.14, 0.25 s | 0.21, 0.31, 0.15 s | As quick |
| Busiest node over the mean, 20 to 50 s into that run | 1.14 to 1.36 | 1.33 to 1.36 | |
| Requests to etcd, a second: at 10 MB/s a node; at saturation | 152 to 177; 150 | 681 to 952; 729 | Flat |

At saturation both sizes had no idle CPU on their nodes, and writes went to the journals far faster than they were shipped. Kills cost
0.04 s more on average at 120 nodes, where the longest wait is taken over ten times the writes. Two uneven groups for each node are too few to
balance within 1.25.

## 2,000 groups and 24,000 volumes

`-m bench.large_estate --on-host 500`, once: 12 nodes, 48 splitters, etcd and the store on 10 cores of one machine, with files in memory.
Every group then took a share of 3 MB/s, and all were restored and compared. [The journal](../work-for-each-node.md) explains the misses.

| | | Goal |
| --- | --- | --- |
| Worst lag | 23 s | 30 s |
| `status`; a scrape; `report` of 400 days | 0.6; 0.5; 0.8 s | 1 s |
| `status --json` | 1.4 s: **missed** | 1 s |
| Requests to etcd a second | 420, or 1.7 times those of 200 groups | Twice |
| Requests to the store a second | 1,585, or 10 times: **missed** | Twice |
| An idle node | 21% of a core: **missed** | 5% |
