# Getting data back

These are [past runs](README.md). [The manual](../../docs/performance.md) has the current figures.

These are at `027693f`, on 8 cores, unless they say otherwise.

**The first read** (`-m bench.first_read`): from starting `varve serve` to reading a block that was edited every 10 ms, on
a 1 TB sparse volume with 10 million writes of history. Each row is 20 moments, at `1eb9789`, built with `-O2`.

| | Median | Slowest | Goal |
| --- | --- | --- | --- |
| The store alone, nothing cached | 1.49 s | 1.88 s | 3 s |
| The same, after 1 million writes | 1.50 s | 2.00 s | |
| Through the cluster, shipped lately | 0.25 s | 0.45 s | 1 s |
| Through the cluster, not shipped yet | 0.10 s | 0.13 s | 1 s |

Timelines took 20 bytes for each write, checkpoints included.

**A full restore** (`-m bench.restore fresh`) of data that compresses 4:1, over a link of 400 MB/s, until the image is
synced. The three runs of each size alternate with restic 0.14's. The disk takes 1,800 MB/s.

| | 12 GiB | 4 GiB (`--size 4096`) | Goal |
| --- | --- | --- | --- |
| From the store alone, MB/s | 1,408, 1,392, 1,396 | 1,175, 1,217, 1,267 | |
| Link in use | 88%, 87%, 88% | 74%, 77%, 80% | 85%: **missed** at 4 GiB |
| Times as fast as restic | 2.33, 1.85, 1.95 | 1.96, 2.07, 2.07 | 2: **missed** in three runs |
| And as restic with 32 connections instead of 5 | 2.47, 2.07, 2.18 | 1.64, 1.77, 2.07 | |
| Through the cluster, MB/s | 1,420 to 1,447 | 1,225 to 1,307 | |

From the first frame to the last the link is full. About a second, whatever the size, goes to finding the catalogue, the timeline and the
packs' directories, and to the end. At 12 GiB Varve took 9.2 to 9.3 s, of which the link alone needs 8.1, and restic took 17 to 21 s.

**Real databases** (`-m bench.restore databases`, one run on a busy 32-core machine), from the store alone. The small cache stands for a
database that is sixteen times as large, but its scratch file stayed in memory.

| | pg | pgtext | maria |
| --- | --- | --- | --- |
| Default cache | 2.4 s, 57 MB fetched | 2.4 s, 160 MB | 1.4 s, 80 MB |
| `--cache 128MiB` | 5.4 s, 57 MB | 7.0 s, 177 MB | 4.7 s, 85 MB |

**A rollback** (`-m bench.restore rollback`, also with `--data random`, and `databases`; one run each) writes only what differs. Each cell has its
time and its download, as a share of a full restore's; the goal is 5%. In brackets is all traffic, both ways, until the
rollback's own writes have been reduced and shipped. All figures for rollbacks on this page leave out [the reading back of the present](../../docs/recover.md#rolling-back), as `--no-undo-check` does.
That downloads what has changed once more: for 32 MiB of incompressible data, 34 MB and 1.7 s.

| The change | The old bytes are in a node's `upload_cache` | They are only in the store |
| --- | --- | --- |
| 1% of 4 GiB of 4:1 data, in pieces of 1 MiB | 1.5 s, 0.6% (4.1%) | 2.1 s, 1.7% (5.6%) |
| The same in scattered 8 KiB | 2.9 s, 1.8% (3.7%) | 4.3 s, 3.6% (7.8%) |
| 1% of 4 GiB of incompressible data, in pieces of 1 MiB | 2.1 s, 0.7% (2.3%) | 2.0 s, 1.3% (4.6%) |
| The same in scattered 8 KiB | 3.8 s, 2.0% (5.8%) | 4.4 s, 3.2% (7.4%) |
| The last 1% of the writes of pg | 0.9 s, 1.9% (2.1%) | 2.0 s, 75% (77%): **missed** |
| Of pgtext | 0.8 s, 0.7% (0.8%) | 1.9 s, 40% (43%): **missed** |
| Of maria | 1.1 s, 1.1% (1.2%) | 2.0 s, 105% (123%): **missed** |

The first four rows are stored [in strips](../../docs/design/reduction.md#what-a-read-costs), and a plain database's pages are not. Here the cache was as
large as the stored volume. At 600 MB/s and 4:1, twelve nodes with 600 GB each hold the last 13 hours of uploads.

**An aged volume** (`-m bench.restore aged`, one run each): 1 GiB, overwritten at random in 8 KiB eight times, and restored after each time.

| | Fetched at most, times the compressed live size (goal 3) | More uplink (goal 10%) | The last restore |
| --- | --- | --- | --- |
| 4:1 data | 2.75 | 9.0% | 3.7 s |
| Incompressible (`--data random`) | 2.42 | None | 11.9 s |

[Refresh](../../docs/design/history.md#refresh) holds the first row down, and strips alone the second. A group whose restore would fetch under 256 MiB
is not refreshed. [The journal](../getting-data-back.md#an-aged-volume) has the runs without either.

**Applications** (`VARVE_TEST_MOMENTS=20 VARVE_GUEST=1`, `test_databases.py` and `test_guests.py`): PostgreSQL under pgbench, on two
splitters, and SQLite on XFS each recovered at 20 of 20 random moments with exactly the right transactions. `bisect` found a `DROP TABLE`, and
`rollback` undid it. A Linux guest ran the manual's steps for the kernel's NBD client.

## Size and age

`-m bench.aged --sizes 3820 38200`, at `77ab696` built with `-O2`, on 8 cores, one run: a volume of 4:1 data, overwritten once over at random in 8 KiB. The volume and the
restored image lay in compressed memory (zram), and the store on disk. The nodes have just started, and keep no uploads. Memory is the command's peak plus the most that a server grew by.

| | Seconds: 4 GB | 40 GB | Downloaded, of the volume | Memory, MB | For each byte, large to small: time, download, memory (goal 1.5) |
| --- | --- | --- | --- | --- | --- |
| `restore` | 20 | 116 | 50%, 50% | 1,952, 2,716 | 0.58, 1.00, 0.14 |
| `verify` | 19 | 177 | 50%, 50% | 431, 576 | 0.93, 1.00, 0.13 |
| `diff --quick` | 1.4 | 8.0 | 16 and 9.4 bytes a change (goal 30) | 152, 297 | 0.56, 0.57, 0.19 |
| `diff` | 8.0 | 61 | 50%, 50% | 1,044, 1,952 | 0.76, 1.00, 0.19 |
| `rollback` of all that | 30 | 356 | 28%, 27% | 1,596, 1,831 | 1.18, 0.98, 0.11 |
| `check --read-data` | 39 | 374 | 101%, 101% | 324, 363 | 0.95, 1.00, 0.11 |
| `serve`, 50 cold reads of 8 KiB | 34 | 43 | 45 and 100 KB a read (goal 128) | 72, 64 | 0.12, 0.22, 0.09 |
| The comparison by checksums after a crash | 4.0 | 51 | 0.28%, 0.28% (goal 5%) | 50, 49 | 1.28, 0.99, 0.10 |

The large rollback's time includes about 85 s in which the store's disk was full. Otherwise it wrote 90 to 100 MB/s. A cold read grows with the
timeline's layers, so on a volume much larger than this it may exceed 128 KB.

`verify` of 4 GB on nodes without scratch (`--only verify --journal-size 60GiB`) downloads 50% of the volume. The goal is 100%.

**A database with little scratch**: a restore of the stream `pglarge`, 2.9 GB of which the store holds 0.9, from the store alone. These are single runs at `a0a95fc`, on a busy 32-core machine.

| `--cache` | Free room in `--scratch` | Seconds | Downloaded, GB |
| --- | --- | --- | --- |
| 2 GiB | 21 GB | 10 | 1.0 |
| 256 MiB | 43 GB | 20 | 1.0 |
| 256 MiB | 2.7 GB | 37 | 1.0 |
| 1 GiB | None | Stopped after 60 | 20 by then |

**Many changes** (`-m bench.long_lists changes --millions 10 100`, at `1eb9789` on 8 cores, one run), of 32 bytes each. The volume lay in zram, and the journals had 512 MiB.

| Seconds, and bytes downloaded for each change | 10 million | 100 million |
| --- | --- | --- |
| `diff --quick` (goal 30 bytes) | 21 s, 11.0 | 247 s, 12.6 |
| `diff` | 33 s, 139 | 389 s, 141 |
| `rollback` | 204 s, 93 | 1,974 s, 113 |
| The peak memory of a node | 1.5 GB | 1.8 GB |

**Inside a backlog** (`-m bench.long_lists backlog --sizes 400 2000`, at `71d9ce1` on a busy 32-core machine, one run) of 8 KiB writes. A leader has its newest records in memory.

| | 0.4 GB | 2.1 GB |
| --- | --- | --- |
| The first read of `serve`, and its memory | 0.9 s, 50 MB | 4.4 s, 77 MB |
| A restore, and how many times the nodes read the backlog (goal 1.5) | 5.0 s, 0.68 | 26 s, 0.95 |

## Cold reads

**One page of real data** (`reducer-bench FOLDER NAME --cold`, at `e3a2622`, the mean of 200 reads), for a reader that has nothing, without the timeline. The goal
of 128 KB is **missed** on all of them, since it would [cost too much uplink](../cold-reads.md).

| MB for 8 KiB | pgstock | pgtext | leveldb | logs |
| --- | --- | --- | --- | --- |
| Of the first copy | 0.6 | 5.6 | | |
| Of later writes | 2.8 | 9.1 | 33 | 31 |

`maria` cost 31 and 40 MB when a read rebuilt its whole piece, and has not been measured since. A cold read of a block that was edited very often can take 3 s, unless it is the first.

**PostgreSQL on a moment that has just been opened** (`-m bench.cold_database --scale 600 --seconds 90`, 8 cores, one run each), from the store alone. The database has 9.4 GB, and runs
pgbench with 8 clients. On its own protected volumes it made 1,490 transactions a second.

| | Recovered after | pgbench's rate: 0 to 10 s | 10 to 20 | 20 to 30 | 50 to 60 | 80 to 90 | Downloaded |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `serve --writable`, with 24 GB of free room, at `436ef8a` | 20 s | 5 | 27 | 331 | 615 | 568 | 4.4 GB |
| The same with ample room, at `e3a2622`, on a busy 32-core machine where its own volumes gave 1,210 | 20 s | 2 | 15 | 125 | 679 | 846 | 4.1 GB |
| `serve --fill`, at `1eb9789` | 16 s | 4 | 9 | 13 | 2,108 | 2,136 | 4.8 GB |

## Many groups

`-m bench.restore_many`, at `fa64ede` on 8 cores: 200 groups of uneven sizes, a tenth of them clones, from the store alone with one command. Each row has three runs.

| | Seconds | Link in use (goal 85%) | The first group is whole after |
| --- | --- | --- | --- |
| 12.6 GB that does not compress, 400 MB/s (`--size 12288 --data random`) | 35 | 88, 88, 90% | 2.8 to 3.2 s |
| 16.7 GB at 4:1, 150 MB/s (`--link 150`) | 32 | 86, 87, 86% | 2.8 to 3.5 s |
| The same at 400 MB/s | 20 to 21 | 50, 52, 50%: **missed** | 2.7 to 3.0 s |

The last row needs a disk that takes 1,600 MB/s, and this one took about half of that. No group was whole before the first. Each run downloaded 1.06 to 1.08 times what the store held.
