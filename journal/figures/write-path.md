# The write path

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

`-m bench.peers --subjects varve qemu-nbd qemu --effort auto --jobs JOB` at `2b7b9085`, on 32 cores with one disk that all copies and the store share. Runs last up to 4 s, and pgbench's 8.
qemu-nbd is an unprotected disk with direct I/O. QEMU's splitter is tuned and has two synced journals, but neither encrypts nor ships.
Each cell has all runs, in order. **The machine's host was very busy in the first.** [The journal](../commit-roofline.md#the-last-set-for-040) has the commands, and 0.3.0 beside these.

| Job | Writes | A second | p99, ms | Beside qemu-nbd | Goal | Beside QEMU's splitter | Goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `commit8k` | 8 KiB and a flush | 411, 1,431, 1,204 | 6.6, 1.1, 1.5 | 0.31, 0.65, 0.47 | 0.6: **missed** twice | 1.6, 2.7, 2.2 | 1.5 |
| `commit8k-eight` | The same, eight writers | 1,511, 5,860, 5,865 | 13, 3.2, 2.8 | 0.25, 0.76, 0.74 | 0.8: **missed** | 3.6, 9.3, 9.1 | 1.5 |
| `pgbench-eight` | Transactions of eight clients | 666, 1,433 | 37, 16 | 0.40, 0.64 | 0.85: **missed** | | |
| `zipf8k` | 8 KiB skewed, 4 jobs at depth 16 | 15,560, 20,615 | 7.8, 5.7 | | | 2.3, 1.5 | 4: **missed** |
| `seq256k` | 256 KiB sequential, depth 8 | 1,304, 1,740 | 13, 7.8 | | | 1.0, 1.0 | 2: **missed** |
| `rand4k`, at `50352ee5` on a busy host | 4 KiB, one at a time | 1,067, 645 | 1.7, 4.0 | | | | |
| `deep8k`, likewise | 8 KiB at depth 32 | 13,159, 12,633 | 4.3, 5.6 | | | | |

## Reads through the splitter

`-m bench.peers --subjects varve --effort auto --jobs read8k read256k` at `bbe10573`, on 32 cores, from a file in the page cache. A third run of each met a busy host, and is in
[the journal](../never-roll-forward.md#large-writes-and-reads-again). Reads of a block device, and of what was just written, go to the disk and have not been timed.

| Job | Reads | MB/s | p99, ms | CPU s/GB |
| --- | --- | --- | --- | --- |
| `read8k` | 8 KiB random, 4 volumes at depth 16 | 2,186, 2,303 | 0.59, 0.56 | 1.6, 1.5 |
| `read256k` | 256 KiB sequential at depth 8 | 3,751, 3,675 | 1.0, 0.94 | 0.6, 0.6 |

### Beside nbdkit

This comparison is from before 0.4.0, and has not been repeated.

`-m bench.peers --subjects varve nbdkit --jobs read8k read256k --seconds 2` at `4394efc`, from the page cache; three runs of each, in turn.
nbdkit has a process for each volume, and threads. The goal is 90% of its throughput.

| Job | Server | 32 cores: MB/s | p99, ms | CPU s/GB | 8 cores: MB/s | p99 | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 KiB random, 4 volumes at depth 16 | Varve | 2,076–2,327 | 0.6 | 1.5–1.7 | 2,141–2,893 | 0.6–0.7 | 1.1–1.6 |
| | nbdkit | 738–905 | 3.2–4.0 | 8.1–9.0 | 705–1,311 | 3.3–4.2 | 3.0–5.9 |
| 256 KiB sequential at depth 8 | Varve | 2,952–3,623 | 1.0–1.1 | 0.6–0.7 | 3,187–6,576 | 0.5–1.5 | 0.3–0.6 |
| | nbdkit | 1,654–1,840 | 3.3–3.6 | 0.6–0.7 | 1,872–2,931 | 2.5–3.9 | 0.5–0.7 |

## Steady load

`-m bench.sustained --rate 600 --nodes 6 --groups 12 --hosts 16 --threads 8 --seconds 20 --volume-size 32` at `2b7b9085`, on 32 cores:
new data that compresses 4:1, in an open loop, in writes of 4 to 192 KiB, at the default effort.
Nodes, splitters, etcd, the store and the hosts share one machine, and the nodes share its disk. The store and the
primaries, which belong on other machines, are in memory. Latency is of writes up to 64 KiB, from when each was due.

| | On a very busy host | On a calmer one | Goal |
| --- | --- | --- | --- |
| Hosts wrote, MB/s | 589 | 601 | 600 |
| p50, ms | 27 | 9.1 | |
| p99, ms | 1,878 | 30 | 5: **missed** |
| CPU, s/GB | 28 | 31 | 20: **missed** |
| Of which splitters | 7.1 | 9.3 | 4: **missed** |
| Highest lag, s | 14 | 11 | 60 |
| Peak memory of a node, and of a splitter, MB | 2,943, 59 | 3,013, 55 | 8,000, 128 |

Each uploaded byte stood for 3.9 of the hosts'. Bare synced writes of that size of load have a p99 of 5 ms on such a disk. When it slows down, writes queue for the journals, and p99 has reached **6.3 s**.
[The journal](../commit-roofline.md#what-the-slowest-1-wait-for) has each stage.

With `--lumpy`, a third of the groups write half of the bytes: 1 MiB at a time, at five times their mean for a fifth of the time.
The other groups' p99 was then 21, 16 and 38 ms on a busy host, before 0.4.0. The goal of 10 is **missed**.

`-m bench.neighbours` times a quiet group beside one that writes as fast as it can.
