# Lanes share one cache

## The problem

A burst brings a node 273 MB/s, and one of 8 cores shipped 77, with half of its cores idle. Probes showed one turn taking 85% of the wall time:
it recalled a batch's slices, matched it, built its frames and cut its slices, for all groups, because the frame cache was not thread-safe.

All figures are single runs on the tuning capture, and speeds are on 8 cores of their own, in a machine that was busy otherwise. Each was read back and compared, unless it says otherwise.
"The mix" is the first 35% of PostgreSQL, LevelDB, Redis and logs. `reducer-bench` ran at effort 4, with batches of 128 MiB and 3,000 MiB of disk cache in memory.

## The roofline

The reducer alone takes 20 CPU s/GB of the mix, so 8 cores allow 400 MB/s. It reached 117. A whole leader takes 23 to 26 s/GB, which allows 310 to 350.
An uplink of 36 MB/s allows 36 times the ratio: 275 MB/s needs 7.6.

## The designs

- **A cache for each lane.** Four reducers, each with a quarter of the memory and flash, and groups dealt out for good. It is in 2995b2df, as `reducer-bench --caches 4`. The next commit removes it.
- **One shared cache.** Lanes are cut anew for each batch, and read the cache through views. See [the design](../docs/design/reduction.md#lanes).

| The reducer alone: MB/s, ratio | One turn | A cache for each lane | One shared cache |
| --- | --- | --- | --- |
| The mix, 768 MiB | 117, 7.64 | 317, 7.05 | 270, 7.57 |
| The mix, 3 GiB | 232, 7.71 | 398, 7.72 | 323, 7.73 |
| One volume of LevelDB, 3 GiB | 233, 11.03 | | 333, 10.89 |
| The same, 768 MiB: ratio | | **4.02** | 11.00 |
| The mix cut in time into 32 groups, 3 GiB: ratio | 5.98 | **4.45** | 5.97 |
| The mix with 120 MiB of memory and of flash: ratio | 3.82 | | 3.92 |

Separate caches are faster on the one load that suits them, four equal groups with nothing in common. Part of that lead was that their batches were also unfolded side by side.
They lose a quarter of the ratio when groups share data, and a busy volume has only a quarter of the memory and flash. The uplink limits the burst, so the ratio decided.
They would also have needed lending and mirroring for each lane.

## What each change gains

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Lanes, with 5 batches in flight instead of 3 | The mix, 768 MiB | 117 MB/s, 28 CPU s/GB | 270, 25 |
| A cache of 3 GiB, without lanes | The mix | 117 MB/s, 28 CPU s/GB | 232, 22 |
| Unfolding batches side by side, together with a faster unfolder | The mix, lanes, 3 GiB | 323 MB/s | 342, and 371 on 12 cores |
| Remembering the rows of long new writes | Ratio of the mix; of a fifth of Redis; of LevelDB | 7.75; 4.34; 6.13 | 7.99, with the new disk cache too; 4.72; 6.17 |

A view keeps what it has seen, so a batch no longer makes room beforehand, and then reads back what that pushed out. With 768 MiB, reads of flash fell from 1.30 of the hosts' bytes to 0.70.

| A node, `bench.burst --warm --images 0` | Steady MB/s | Ratio | CPU s/GB, with the follower | Peak memory |
| --- | --- | --- | --- | --- |
| Before; journal of 1 GiB | 69 | 5.98 | 36.3 | 2.2 GB |
| Lanes, and threads and cache sized from the machine | 222 | 6.75 | 28.1 | 4.3 GB |
| Also the new dial and unfolder; 45% of the streams | 244, which fills the uplink | 7.24 | 24.9 | 4.9 GB |
| The same programs, one volume of LevelDB, no cap | 213 | 10.27 | 23.5 | 3.9 GB |

With all changes, the new disk cache and the whole streams, a run gave 274.7 MB/s, which fills the uplink, at 7.63, 22.6 s/GB and 6.3 GB. A time limit cut its restore short, so it alone was not compared.
A quiet group's p99 rose from 7 ms to 439 in that run, and by 10 to 13 ms in the other three with lanes. The cause was not found: the disk was shared, and the journal was filling.

## What it costs

- Memory: frames that have left the cache stay for up to three batches, so `node.cache_size` is no longer a hard bound. That is probably why the ratio with tiny caches rose.
- Requests: a node that is behind stores a pack for each lane. One that keeps up has one lane.
- Ratio: up to 1.3% in the table above. A likely cause is that recall now runs before the previous batch's frames exist.

## What failed, and wrong guesses

- At first a lane waited only for lanes with the same *new* hooks. A test then stored one update twice. The data was cached, but its anchors led to another lane's growing frame, which no one else may read. Now all shared hooks count.
- Scanning, matching and building were thought to need cutting, from 8 CPU s/GB to a floor of 4.3. In a leader's profile their own functions are about 7%, or 1.6 s/GB, on this faster machine. zstd is over a quarter, and predicting deflate a seventh. So they were left alone.
- Pushing slices out before the node's own frames, past an eighth of the cache, gave 4.13 for 4.11 with small caches, and 6.68 for 6.64 with ample flash. That did not pay for a second list.
- On Redis and logs, nothing came of shorter runs (14 bytes), cheaper alignments, four times the comparing, or four to eight times the sources for a block. Dearer alignments lost 3% on Redis.
- Searching long new writes for rows, and not only remembering them, gained Redis nothing more, and lost LevelDB 2.5%.

## What is left

16 cores were not timed. From 8 cores to 12 the reducer gained only 8%, so 450 MB/s is not shown. Recall is still one batch at a time, and its short jobs queue behind
the unfolding of later batches: it takes 20 to 40 ms on idle cores, and up to 470 ms on busy ones. A pool that served the oldest batch first would end that.
One group without folds is built on one core, at about 400 MB/s.
