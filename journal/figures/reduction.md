# Reduction

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

Host bytes for each byte that the store received, timelines, catalogues and retries included, on [real write streams](../../bench/streams/README.md).
One node reduces each stream, with default settings but for a journal of 2 GiB. The middle and the end of each are restored from the store alone, and compared.

## The burst

`-m bench.burst FOLDER FOLDER`, at `699cca6e`: one node of 8 cores, an uplink of 36 MB/s, and 10.6 GB of PostgreSQL, LevelDB, Redis and rotated logs in eight groups. Their text never repeats, and no tuning saw it.
Each cell has all runs, in order. [The journal](../burst-benchmark.md#the-last-set-for-040) has the commands, the host's noise, and 0.3.0 beside these.

| | Steady MB/s | First to last | Ratio | CPU s/GB | Memory, GB | A quiet group's p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| **Caches of a fifteenth of the data**, and a quarter of the groups in VM images | 185, 179, 220 | 130, 197, 213 | 6.13, 6.12, 6.95 | 39, 35, 30 | 2.6 | 12, 12, 9 |
| A first copy of those volumes, 4.5 GB: `--first-copy` | | 133, 131, 127 | 4.5, 4.5, 4.4 | 40, 45, 45 | 2.4 | 13, 17, 14 |
| All data cached: `--warm --images 0` | 253, 285, 276 | 224, 190, 193 | 8.2, 8.0, 8.1 | 29, 29, 27 | 7.1 | 24, 10, 20 |
| That, with `--cores 16 --uplink 4000 --rate 600`, at `66565bc5` | 383 | 320 | 8.1 | 29 | 7.1 | 38 |
| One LevelDB volume of 3 GB, cached, at `66565bc5` | | 175 | 11.0 | 24 | 4.9 | 8 |
| Goals | 275 cached; 450 on 16 cores | 200 for LevelDB; 250 or a full uplink for a first copy | 6.5; 7.6 cached | 24 | 8 | 2 over its usual 1.5 to 2.5 |

With small caches the uplink was 59, 90 and 85% full, and 82 to 83% in a first copy. Downloads were at most 2.5% of the hosts' bytes. The hosts wrote for under a minute, so a longer burst is not shown.
The programs' own cycles do not shrink with the caches, so a large estate should lie between the first row and the third.

**The rest of this page is of 0.3.0 or earlier, with text that repeats.** Unless a table says otherwise, all data fitted the caches. Both flatter.

## A mixed estate

`-m bench.streams FOLDER --recovery`, one run each. The programs have their stock settings, and were captured after all tuning, with other text
(`SEED=7 TEXT=/usr/share/fpcsrc MB=1500`). A quiet virtual machine with 8 cores of an AMD EPYC and one disk runs the whole lab: nodes, splitter, store and restores.
The total is that of equal bytes of each stream.

| | PostgreSQL | LevelDB | Redis | Rotated logs | Total | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| restic 0.14 | 17.8 | 1.9 | 2.2 | 2.3 | 2.7 | |
| **Varve, at 50 MB/s** | **37.6** | **11.6** | **9.4** | **5.7** | **10.1** | 7.5, and 3 times restic. Twice restic for each |
| For 6 to 7 s at 250 MB/s | 37.0 | 11.8 | 9.5 | 5.7 | 10.2 | |
| Highest lag at those two rates, in seconds | 16, 17 | 14, 16 | 16, 20 | 16, 16 | | 30 |
| CPU of nodes and splitter, in s/GB | 21, 24 | 54, 52 | 58, 62 | 68, 68 | | |
| A node's peak memory, in GB | 1.8, 1.9 | 2.0, 2.9 | 1.9, 2.7 | 1.7, 2.5 | | 2: **missed** in bursts, and just by LevelDB |
| A full restore, and restic's, in seconds | 2.9, 14.1 | 2.4, 12.3 | 2.6, 14.2 | 5.8, 11.4 | | As fast |
| The slowest of eight first reads, in seconds | 1.5 | 2.0 | 1.8 | 1.8 | | 3 |
| What a first read fetches, in MB | 7 | 71 | 62 | 90 | | |
| The store with only the end kept, in MB | 55 | 108 | 102 | 225 | | |

The ratios depend on the capture: an earlier one gave 8.7 in all, with nearly the same reducer. PostgreSQL's last four rows are of another capture, on a busy 32-core machine.
A first read fetches half of these stores or so, and was not measured on a large one.

A restore compresses every gzip file again, so that of the logs is short of CPU, while restic waits for the disk to take the volume's zeros. With the lab in memory (`--scratch`), they took 4.8 and 6.3 s.

Other programs at 50 MB/s, with captures of 400 to 900 MB, on a busy 32-core machine. No tuning saw Git or ClickHouse. The last four were measured before the latest changes to matching.

| | Git | ClickHouse | RocksDB: Snappy | LZ4 | zstd | `upgrade` |
| --- | --- | --- | --- | --- | --- | --- |
| restic | 4.5 | 1.4 | 2.3 | 2.3 | 2.0 | 2.8 |
| **Varve** | **30.6** | **5.7** | **6.7** | **6.7** | **4.7** | **8.4** |
| A full restore, and restic's, in seconds | 1.5, 10.2 | 4.2, 11.1 | | | 3.7, 6.2 | |
| The slowest first read, in seconds | 1.4 | 1.6 | | | 1.8 | |

## Programs that compress nothing

`-m bench.streams FOLDER pg pgtext pgcalm maria tree batch`, at 50 MB/s, one run each on a busy 32-core machine. The goal is to lose at most 3% against 0.1.0.

| | pg | pgtext | pgcalm | maria | tree | batch |
| --- | --- | --- | --- | --- | --- | --- |
| restic | 11.3 | 4.4 | 11.8 | 2.6 | 4.7 | 3.6 |
| Varve 0.1.0 | 44.0 | 40.1 | 58.4 | 47.5 | 11.4 | 8.1 |
| **Varve** | **44.1** | **40.9** | **58.6** | **50.5** | **12.9** | **8.1** |

The figures below for these six are of 0.1.0, on other captures and 8 quiet cores, but for those of `bench.caches`.

| | pg | pgtext | pgcalm | maria | tree | batch | CPU s/GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| borg 1.2, 8 KiB chunks | 7.2 | 3.3 | 5.8 | 2.5 | 6.2 | 3.8 | |
| At 250 MB/s | 41.0 | 40.5 | 57.8 | 52.7 | 9.9 | 8.2 | 11–22 |
| The same, with `--set node.effort=1` | 19.6 | 18.0 | 25.9 | 17.8 | 6.7 | 4.4 | 9–12 |
| Over 400 groups on three nodes (`--groups 400 --rate 150`) | 38.0 | 28.0 | 49.8 | 31.9 | 9.4 | 8.1 | 29–40 |

Over 400 groups a database's log and its pages go to different nodes.

**These ratios need the old data in the node's [caches](../../docs/design/reduction.md#the-caches).** The streams' volumes hold at most 1.1
GB, and were copied just before. Measure your own with `varve plan --measure`.
These are geometric means of the six, for the reducer alone (`reducer-bench FOLDER --scratch DIR --index --disk-cache 8000`):

| Case | Ratio | Without the disk cache |
| --- | --- | --- |
| Ample caches | 27.5 | |
| Nearly every page has left memory (`--cache 128 --batch 16`) | 23.9 | 14.0 |
| All six at once on one node (`pg+pgtext+...`), in total bytes | 16.7 | 10.7 |
| The same, with a disk cache that is too small (`--disk-cache 2000`) | 13.9 | |
| The first copy is in neither cache, and is borrowed from the store (`--restart`), before borrowing had [an allowance](../../docs/design/reduction.md#the-index) | 21.4 | 21.5 |
| The same without borrowing, which gains little on a large volume (no `--index`) | 14.7 | 14.7 |

**Restarts, moves and failovers** (`-m bench.caches FOLDER`). The second half of `pgtext`, with the default memory and effort, and an ample disk cache. The target is to lose at most a tenth.
The first three rows are of the quiet machine above, where restic gets 5.0.

| Between the halves | Nothing | Every node restarts | The group moves | Its leader dies |
| --- | --- | --- | --- | --- |
| With a journal of 16 GiB: one run | 39.0 | **31.7** | **28.1** | 35.2 |
| Another | 41.0 | 41.0 | 39.3 | 39.5 |
| `--journal 1GiB` | 40.5 | 38.8 | **31.7** | **35.0** |
| `--memory 128MiB --journal 1GiB`, on another capture, with the lab in the memory of a busy machine | 38.0 | 38.7 | 38.3 | 38.8 |

**The figures in bold miss the target.** The first copy can outrun that machine's one disk, which three nodes share, so some of its pages get no slices. With two labs on that disk, a move gave 21.2.
With the lab in memory and the default `--memory`, the four gave 41.3, 38.4, 41.5 and 40.8.

**A database eight times the caches** (`pglarge --memory 128MiB --disk-cache 160MiB --journal 1GiB --events nothing`, on a busy 32-core machine) gives 7.7, and restic 3.8. The target is twice restic, so it is only just met.

Several streams through one node of the running cluster overflow its memory:

| Streams | MB/s | Ratio | restic | The node's peak memory |
| --- | --- | --- | --- | --- |
| `pg+pgtext` | 250 | 36.3 | 6.2 | 1.97 GB |
| `pg+pgtext+maria+tree` | 400 | 19.4 | 4.0 | 2.4 GB |

At `--effort 1`, the range of three runs of the reducer alone, in MB for each CPU second:

| | pg | pgtext | pgcalm | maria | tree | batch | Goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Large writes, as captured | | | | | 695–865 | 415–793 | 400 |
| At most 8 KiB (`--write-size 8192`) | 482–597 | 663–743 | 947–1,077 | 666–733 | 705–805 | 617–675 | 200 |

`-m bench.streams.patch FILE` sends the same 32 MiB to 100 groups on four nodes, all in step. Each of three runs uploaded 1.15 times what
one group alone does. Packs alone came to 1.08 to 1.10 times.

`-m bench.overhead`: data that cannot be reduced grows by 0.30% in 4 KiB writes and 0.24% in large ones (goal 2%). The search for compressed blocks costs it
0.6 CPU s/GB (goal 1), by a profile of `reducer-bench FOLDER noise` on a busy machine.

## The index

`reducer-bench FOLDER maria tree --scratch DIR --index --fill 117e9` fills one shard of twelve, with random hooks, as so many chunks of 8 KB
would. There are no fingerprint tables, so this is its full size.

| Chunks in the estate | Memory (goal 6 GB) | Disk | Disk reads for a lookup | Start |
| --- | --- | --- | --- | --- |
| 22 billion | 0.6 GB | 0.4 GB | none | |
| 117 billion | 2.8 GB | 2.3 GB | none | 14 to 16 s, in the background |

In 18 pairs of runs, the reducer had a median of 93% of its speed with the full shard, both by the clock and for each CPU second (goal 90%).
The pairs are noisy: by the clock they ranged from 69 to 119%, and eight were under 90%.

What sampling (`--sampled-only`) adds to the uploaded bytes, where the index is needed. The goal is 3% for the mean.

| Case | Mean | Worst stream |
| --- | --- | --- |
| `--restart` | 0.8% | 2.2% |
| `--cache 256`, with no disk cache | 1.2% | 7.1% |
| `--cache 128 --batch 16 --disk-cache 8000` | 0.0% | 0.0% |
