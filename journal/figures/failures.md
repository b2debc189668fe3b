# Failures

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

## With standbys, mirrors, fills and bypasses

A model tester's checker, which shares no code with Varve, recorded clients and operators at `68ce619`. Five runs each had four nodes, three hosts, a standby, a mirror and an upkeep node.
They shared one overloaded machine, so waits were not judged. All ended before their last comparison of the primaries with history.

| | |
| --- | --- |
| Faults | 575 of 60 kinds, mostly two at once. In one run, each kill of a node or a host was a power cut |
| Acknowledged writes; reads | 335,474; 189,178. None was found lost or wrong |
| Moments judged | 2,070, of which 780 from standbys, 332 from mirrors and 126 from `recover --test`. None was wrong. Three lay in a bypass that was not reported yet, and had its warning |
| Clones, fills and checked disks | 51 of each, all equal to the byte |
| Bypasses | 53. Each write that was made alone lay in a recorded gap |

Three of the five runs **failed** on something else. `gc` took over 200 s twice. A warning was still in `status` minutes after the last fault, twice. One group reported a lag of 0 in a gap
that had opened without the loss of a copy. [The journal](../second-checker.md) has each.
Two later runs, at `c881bbd3`, [failed too](../second-checker.md#on-the-last-commit): the checker's second store hung under the mirror, and four gaps were not accounted for.

## Nodes, hosts and the store

[The check of the promises](../../docs/promises.md), at `34af618`. The last 52 faults on one machine ran at `9ed6c8a`, and the last 22 on separate machines at `d1b31e1`.
No saved write was lost, no restore was wrong, and on separate machines every wait was within its limit.

| | One machine | Separate machines |
| --- | --- | --- |
| Method | Eight of `run --faults 52 --rate 1MB/s --slack inf` side by side, one of them with twelve nodes, and then two of 26 faults. The machine was too busy to judge waits | `watch` and `judge` at 3 MB/s. Four servers, three of them with etcd, and two hosts. The servers had 4 cores, and 2 for the last 22 faults |
| Faults | 468 at random, of 50 kinds | 118 at random and 14 by a schedule: 64 power cuts, 52 partitions, and the rest below |
| Acknowledged writes, and those lost | 2.6 million; none | 2.6 million; none |
| Restores that were exact | 11,892 | 3,521 |
| Rightly refused: expired, for a gap, out of reach | 1,923; 652; 1 | 708; 30; 0 |
| Wrong | 0 | 0 |
| Longest lag | 19 s | 15 s |

On one machine, the faults that destroy every copy or change a primary gave recorded gaps. Four of the ten runs went on to the rollbacks, the
damaged store and the adoption. On separate machines only the `gap` group had gaps, and a time was judged to within 14 ms, and at worst 18 ms.

| Longest wait of a write, on separate machines | Faults | Longest | Limit |
| --- | --- | --- | --- |
| A server loses power, and its address then refuses connections | 37 | 0.69 s | 1 s; the aim of 0.25 s is **missed** |
| A server loses power, and stays silent | 3 | 0.72 s | 2 s |
| A server is cut off both ways, or from one other | 18 | 0.64 s | 2 s |
| A server is cut off one way | 31 | 1.45 s | 2 s |
| A server is paused | 5 | 1.19 s | 2 s |
| A server's disk does only 20 or 100 operations a second | 4 | 1.50 s | 2 s |
| A server loses 10 to 30% of the packets that it sends | 4 | 1.75 s | 2 s |
| A server's clock jumps by a minute | 3 | 0.14 s | 1 s |
| No fault | | 0.21 s | 1 s |

In the other 27 faults a host lost power or was cut off, or all servers lost power, with or without the hosts. Writes then wait until the fault is undone.
The wait of 1.45 s came just after a cut had healed, when a group was moved onto that server. The other one-way cuts cost at most 0.72 s.

| Further runs | Result |
| --- | --- |
| No fault, on separate machines at `d1b31e1`: 20 MB/s, about 10,000 writes a second, for 100 s | No failover; two groups were moved for balance. The longest wait was 0.29 s, and all 292 restores were exact |
| `run --overload`: 30 faults at `34af618`, and 10 at `d1b31e1`, of which 6 filled the journals | Every promise held |

## Hosts that restart

`-m bench.restarts`, as root: four hosts write and flush at random, two on files and two on loop devices. A power cut shuts down the
file system under the primary and the state directory, with nothing written back. After each start the volume is compared with what was acknowledged.

| Kills | Reboots | Power cuts | Changes of owner | New device numbers | Gaps | Full copies | Saved writes lost, or wrong restores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 66 | 76 | 58 | 51 | 32 | 0 | 0 | 0 |

`-m bench.rechecks`, with the `dev` build on a crowded 32-core machine, one run each: a host and its nodes are killed together. The time runs until new moments are exact again, under writes.

| Options | Seconds |
| --- | --- |
| `--unaligned`: one volume of 4 MiB | 3.9 |
| `--unaligned --volumes 9` | 5.5 |
| `--size 512 --rate 5MB/s` | 5.1 |

`-m bench.many_volumes`, at `fa63ed4` built with `-O2`, on a quiet 8-core machine that also runs the cluster: a splitter with 1,024 sparse volumes of 1 GiB is killed, and started again.
The time runs until each volume has answered a read. The goal is 3 s.

| Volumes written just before the kill | Seconds |
| --- | --- |
| 0 | 1.13, 1.06, 1.01 |
| 64 | 1.03, 1.18, 1.20 |
| 1,024 | 1.44, 1.30, 1.25 |
| 1,024, and those writes are shipped (`--shipped`) | 1.25, 1.24 |
| 1,024, in 64 groups (`--groups 64`) | 1.13, 1.40 |

Each volume makes four small synced writes to the state directory as it starts, so a slow disk there adds to these.

## Replacing a splitter

`-m bench.replacing`, on the same machine and commit: four volumes are written at 100 MB/s in an open loop. Each of the others has a client, which writes a page before every
replacement. No write failed, and no gap opened. The goal is 1 s, which 1,024 volumes meet with little to spare.

| Volumes | 4 | 64 | 1,024 |
| --- | --- | --- | --- |
| The longest delay of a write: median of ten replacements | 0.04 s | 0.09 s | 0.78 s |
| The worst of the ten | 0.05 s | 0.10 s | 0.98 s |
| The splitter's memory | 31 MB | 39 MB | 95 MB |

`tests/system/test_guests.py`, there too: PostgreSQL on ext4 runs pgbench in an emulated guest. It goes through 21 replacements, 20 kills of its splitter, a stall
of three minutes, an added volume and a resize. No transaction failed, no gap opened, and the moments that were compared restored exactly.

| The guest's disk | Where the splitter runs | Requests waited in a replacement |
| --- | --- | --- |
| QEMU's NBD client | On the machine | 0.02 to 0.04 s |
| `varve attach`, under systemd | In the guest, and so emulated too | 0.23 to 0.36 s |
