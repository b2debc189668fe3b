# Failover

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

`-m bench.failover --each 10` at 50 MB/s, at `df567278`: four nodes, three etcd members and eight groups on 8 cores of a virtual machine of 32. The runs of [overload](#overload) had other cores of it.
Each fault counts with the longest wait of any write.

| Fault | Medians of three runs, ms | Longest of 30 | Limit |
| --- | --- | --- | --- |
| A node is killed | 100, 123, 116 | 216 ms | 1 s |
| It is killed with etcd's leader | 455, 479, 447 | 592 ms | 1 s; the aim of 250 ms is missed |
| It is killed, and etcd's leader then goes silent | 397, 448, 430 | 929 ms | 1 s |
| A node goes silent | 1,157, 1,153, 1,141 | 1.27 s | 2 s |
| It goes silent with etcd's leader | 1,154, 1,170, 1,180 | 1.23 s | 2 s |

No journal filled, every volume restored exactly, and etcd held no election before the first fault.

## Separate machines

`-m bench.estate hosts` at 30 MB/s, at `550a00e`: five servers of 4 cores, three of them with etcd, and 15 groups. A fault came about every 8 s, and
`varve group move` sent groups to random nodes two or three times a second throughout. Every group restored exactly.

| Fault | Faults | Longest wait | Limit |
| --- | --- | --- | --- |
| A server loses power. It is silent for about 0.4 s, and then refuses connections | 24 | 0.77 s | 1 s; the aim of 250 ms is missed |
| A server is cut off one way | 22 | 1.00 s | 2 s |
| A group is moved onto a server within seconds of such a cut healing | | 1.28 s: **missed** | 1 s |

Since `7d88c1c` a node that returns gets new links, which is meant to cure the last row. [The estate](estate.md#a-few-nodes) has faults under heavy load, and
[the check of the promises](failures.md) has more kinds.

## Overload

`-m bench.storm` holds 12 nodes in three racks to too few cores for 15 s, kills a node or a rack halfway through, and gives the cores back. It then times how long
it takes until `status` shows all 2,000 groups as protected, with all their copies. [The design](../../docs/design/log.md#under-overload) says how recovery slows down meanwhile.

These are three runs of each at `df567278`, with the defaults, under `taskset` on ten cores: two volumes in a group, 100 hosts, 3 MB/s of small, skewed writes, and all files in memory.
The nodes have five of the cores, and three in the shortage. The two kinds ran side by side, on separate cores of one machine.

| Lost | All protected after (limit: 60 s) | Epoch changes for each group | Needed | Longest wait of a write |
| --- | --- | --- | --- | --- |
| A node | 0.9, 1.3 and 4.2 s | 0.17 | 0.17 | 11, 5.6 and 7.0 s |
| A rack | 8.0, 17 and 8.2 s | 0.68 to 0.69 | 0.67 | 15, 19 and 14 s |

No slow node was called down. After each recovery, every group's `latest` equalled its primary, and the groups of the 20 busiest volumes restored exactly at a moment of the shortage.
Before the shortage a node took 25 to 27% of a core. An idle one, of three that have 100 groups, takes 5%.

On six cores this estate has no CPU to spare even with no fault, and `status` did not show all groups as protected within 100 s. [The journal](../failover-storm.md) has that, and the comparison with `6edc5e47`.

## With 0.1.0's write path

With no fault, 300 MB/s for 100 s on 8 cores caused no failover and no election in etcd.

120 nodes and 240 splitters fit on 8 cores only just. In one run of `-m bench.estate here --nodes 120 --hosts 240` at 20 MB/s, a kill
cost 92 ms. Earlier in that run, when every node took the memory for its first batch at once, writes waited up to 10 s.

[The journal](../failover-time.md) has the alternatives, and why etcd's elections are not quicker.
[Another entry](../failover-under-load.md) has what slowed failovers on separate machines.
