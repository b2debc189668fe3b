# The write path beside its floor

Models made these trials with 0.5.0. The floor has since been written anew as `bench.floor`, and [its figures](nothing-in-the-loops-way.md) follow these. The switches and the disk's replay are not in this repository.


Measured at `7a430f0c` on 8 cores of a busy virtual machine, whose disk others used. Settings took turns of 0.6 to 2 s in one lab. Slashes separate runs. Trust ratios, and no difference under 15%. Varve's volumes in every lab were restored and compared.

## The answer

1. **Even a minimal program misses three goals here:** 4 and 2 times QEMU, and 4 CPU s/GB at the benchmark's rate for each host.
2. **Varve runs at two thirds of that program,** and takes twice its CPU. The cost is per write, not per byte.
3. **A commit waits for two syncs in a row.** Write intents now let them overlap, which gains 50 to 60% on sequential commits, like a database's log.
4. **The tail at 600 MB/s is probably the benchmark's sharing,** of the disk and of the cores. I measured each apart, and not the whole load.

## On a machine of its own

32 cores and one disk, three runs in turn with 0.4.0, which was no different. These are `bench.peers --rounds 1 --effort auto --seconds 3`, and `bench.sustained` as in the manual.

| | 7a430f0c |
|---|---|
| `commit8k`; `commit8k-eight`, beside qemu-nbd | 0.55/0.59/0.54; 0.69/0.67/0.64 |
| `pgbench-eight`, beside qemu-nbd | 0.79/0.66/0.79 |
| `zipf8k`; `seq256k`, beside QEMU's splitter | 1.8/1.7/1.9; 1.2/1.0/1.0 |
| p99 at 600 MB/s, ms | 2,852/1,787/2,556. In a second set 171/882/635, and one run ended in a refused restore |
| The same for 0.4.0 | 37/1,450/31, and 1,734/1,108/2,432/38 |
| CPU there, s/GB: nodes; splitters; etcd | 18 to 21; 8 to 9; 3.2 to 3.9 |

That load asks 45,000 to 50,000 writes a second of the one disk. In the bad runs the disk gave far fewer for seconds on end, so the p99 is mostly the disk's.

## The roofline

| | |
|---|---|
| 8 KiB and `fdatasync`, µs | 205/195/170 |
| The same with `O_DSYNC`. The disk has no FUA | 199/190/165 |
| A journal's write, on used blocks; on fresh ones | 243/240/200; 449/458/362 |
| Intent and two journals, then the primary | 559/561/439 |
| Two journals and the primary at once | 305/329/236 |
| Synced overwrites of 256 KiB, MB/s | 4,316/3,120/3,399 |
| A loopback hop, µs: sleeping; polling | 53, with 46 of CPU; 18 |
| CPU s/GB: AES-GCM; XXH3; LZ4 and its check; a copy | 0.23; 0.02; 0.47; 0.02 |

Bytes cost a splitter under 1 s/GB. A goal of 4 allows 87 µs for a mean write, which two sleeping hops use up.

### The disk alone

`bench/floor/disk.cc` replays the requests of 600 MB/s, with no Varve. The disk's other users add to its p99.

| ms | p50 | p99 |
|---|---|---|
| Six journals, on used blocks | 0.7/0.7/0.7 | 2.1/25/33 |
| With caches | 0.8/0.6/1.0 | 12/3.0/13 |
| With intents | 1.5/1.3/1.7 | 3.9/17/23 |
| On fresh blocks | 1.8/1.6/2.0 | 18/38/5.4 |
| **All three, as in `bench.sustained`** | 3.2/3.1/3.4 | 24/7.2/11 |
| Later: journals alone | 0.7/0.6/0.8/0.7/0.7 | 5.1/6.6/10/5.0/4.8 |
| Later: all three | 3.2/2.6/3.1/3.6/3.3 | 11/11/11/10/9.5 |

So the disk alone misses 5 ms, and explains a third of the reported 9 and 30. Three quarters of its median is the benchmark's own making: intents belong on the hosts' disks, and 20 s hardly reuse a segment.
That benchmark also flatters, since its primaries are in memory and their syncs are free.

### The disk's share, and Varve's

The *floor* is the prototype with a synced primary (`bench/floor/lean.cc`). It has the same hops, cipher and LZ4, and polls for commits. It has no intents, failover or shipping, and does not order overlapping writes.
*Own disks* means files in memory, with 100 µs for each sync, for every subject.

| Job | Disk | Varve | Floor | Ratio | Peer |
|---|---|---|---|---|---|
| `commit8k`, a second | Shared | 646/1003/793/849/1060 | 1024/1353/1320/1116/1262 | 0.67 | qemu-nbd 1666/1598/1937/1612/2327 |
| | Own | 1287/1865/1695 | 1994/2541/2489 | 0.68 | 2496/2640/2438 |
| | Own, 500 µs | 519/529/630 | 769/768/792 | 0.69 | 1016/1201/1210 |
| `commit8k-eight` | Shared | 5233/7552/4888/4919/6652 | 8613/6225/5050/7342/8432 | 0.71 | 9357/12357/9856/8681/10661 |
| | Own | 8990/6158/6772 | 10076/11132/9621 | 0.67 | |
| `zipf8k`, MB/s | Shared | 217/192/196 | 185/204/240 | 0.96 | QEMU's splitter 126/120/129 |
| | Own | 307/344/340 | 572/455/512 | 0.66 | |
| `seq256k`, MB/s | Shared | 459/384/441 | 683/535/610 | 0.72 | 434/367/452 |
| | Own | 741/815/793 | 1341/1080/1189 | 0.67 | |

On the shared disk the floor reaches only 1.6 and 1.4 times QEMU's splitter, and 0.75 of qemu-nbd.

150 MB/s of `bench.sustained`'s load on 8 cores (three nodes, four hosts) stands for 600 on 32. On own disks:

| | MB/s | p99, ms | Splitters, s/GB | Nodes |
|---|---|---|---|---|
| Varve | 150 | 3.8/8.3/3.0 | 11.7 | 19.7 |
| Varve, shipping paused | 150 | 1.8/1.6/2.8 | 10.8 | 9.1 |
| Floor | 150 | 1.0/1.8/2.2 | 5.7 | 6.1 |
| Varve | 225 | 7.8/6.6/5.8 | 9.2 | 15.5 |
| Floor | 600 | 6.7/4.1/4.0 | 3.9 | 2.8 |

## The stages

In µs. The first three columns are medians of one writer's commit. The last two are means of the slowest 1% at 150 MB/s, with primaries in memory.

| | Shared, polling | Own, polling | Own, sleeping | Tail: own | Tail: shared |
|---|---|---|---|---|---|
| From and to the client | | | | 1,929 | 1,625 |
| To both copies | 70 | 58 | 224 | 3,097 | 5,133 |
| The slower journal | 305 | 149 | 187 | 763 | 3,875 |
| Answers, to the splitter | 52 | 36 | 160 | 440 | 307 |
| Intent, and waking a worker | 10 | 7 | 61 | 137 | 421 |
| The primary | 252 | 155 | 158 | 399 | 101 |
| Whole | 754 | 425 | 835 | 6,765 | 11,462 |

With polling, syncs are three quarters of a commit, so cheaper hops gain little.

**On own disks the tail is loops that wait for a core.** In `perf`, waits of over 1 ms came to 1,277 ms for seven loops in about 6 s. 61% were behind reduction's threads, a third of that while they first touched memory (2.9 ms for a huge page). With three cores set apart for shipping, the store and etcd, 213 ms were left.

| For one commit, without polling | Varve | Floor |
|---|---|---|
| Syncs | 4 | 3 |
| System calls: host; nodes | 32; 37 | 12; 13 |
| Of those, epoll's | 39 | 10 |
| Threads that sleep and are woken | 15 | 8 |
| Copies, by reading the code | About 20, or 3 µs | |

## What each change gives by itself

| Change | Measure | Old | New |
|---|---|---|---|
| **Early primary** | Sequential commits, shared | 1058/1110/1098/1100/1092 | 1823/1740/1740/1538/1735 |
| | The same, own | 1929/1969/1600 | 2904/2850/2618 |
| | Scattered commits, shared | 813/1131/1061/1154/936 | 1310/1387/1280/1338/1024 |
| | The same, own | 2134/2270/1910/1790/1969 | 2558/2456/2569/2371/2506 |
| | `seq256k`, shared | 459/384/441 | 556/481/561 |
| | `zipf8k`, shared | 217/192/196 | 191/181/193 |
| **Cores apart** | p99 at 150 MB/s, own | 5.2/3.0/6.5/8.5/4.4 | 3.2/2.9/5.2/4.0/3.0 |
| **The loop writes the primary** | The same | The same | 3.9/20/4.6/2.5/3.2 |
| | Splitters' s/GB, median | 10.7 | 8.6 |
| **No intents** | p99 | The same | 3.5/2.8/4.3/6.1/2.2 |
| | Splitters' s/GB | 10.7 | 9.4 |
| Threads sync journals, not io_uring | A commit's p99, shared | 4.6/3.0/3.5/2.0/3.6 | 2.0/1.9/2.0/1.9/5.2 |

Other sets gave scattered commits 2, 13 and 55%. Eight writers gained only on own disks. Cores apart repeated at 150 MB/s, but gave nothing at 225. The two savings of CPU repeated, and their p99 did not. Threads for journals helped only a lone writer's p99.

**These gave nothing that repeated** (in the open loop, at 150 MB/s): `RWF_DSYNC`; sending to both copies, or the follower answering (both in the floor); LZ4 under 16 KiB, since larger frames have it already; a splitter for each volume; no cache writes; no tally; one journal batch at a time; CUBIC; no workers or links for large frames; loops that nap to gather events.
Polling under deep queues gave 10%. More loops gave the floor 26%, so Varve should first halve its cost per write.

## The design

1. **Write the primary once its intent is synced, beside the log's round trip, and answer after both.** The earlier trial (`journal/primary-beside-the-journals.md`) did not use intents, so it needed coarse regions. Sequential runs reserve their intents, and then wait for one sync. Still to build:
   - Every start after a crash follows the intents, and not only a recheck.
   - At most 16 MiB are early, and none while the state directory fails.
   - Reads of unsaved ranges wait.
   - That trial's costs remain: a fenced splitter's refused write may be on its primary.
2. **Keep intents.** They make step 1 possible.
3. **Keep reduction off the loop's core,** and let it reuse touched memory.
4. **Write small batches from the loop** only after solving the known hazards (`journal/never-roll-forward.md`, "How the primary is written"). Then drop Asio's `epoll_ctl` for each wait, which I did not try.

## A fair benchmark

Use own disks, journals that have been written once, and synced primaries. Give hosts, nodes and the store separate cores. Run the floor in turn, and take medians of five. Report the disk's replay beside it.

| Beside the floor | Now | Goal | Best seen |
|---|---|---|---|
| Scattered commits | 0.68 | 0.8 | 0.77; 0.94 at 500 µs |
| Sequential commits | 0.78 | 1.1 | 1.15 |
| `seq256k` | 0.67 | 0.8 | 0.78 |
| `zipf8k` | 0.66 | 0.75 | 0.73 |
| Splitters' CPU | 2.0 | 1.6 | 1.5 |
| p99 at 19 MB/s a core | 2.1 to 2.9 | 2, and 5 ms | 1.8 |

The rows for sequential commits, CPU and p99 compare separate sets.

## Not measured

- Varve at 600 MB/s, real disks of their own, a real network, and pgbench.
- Fresh blocks in Varve itself. Noise hid any effect: p50 was 1.8/2.5/2.3 ms on fresh ones, and 3.5/3.0/1.6 on used.
- Crashes. "Old" is the trial's program with its switches off.
