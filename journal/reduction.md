# Differences from anything similar, instead of chunks

## The problem

On real block streams, dedup by chunks gives at most 2:1, and restic reaches a geometric mean of 5.1. The plan was
content-defined chunks, cryptographic fingerprints, and deltas against a block's last version, estimated at 8.8 on other
captures. The goal was twice restic.

Two things were wrong with that plan before any code was written. A fingerprint table has to be uploaded and trusted, and at
13:1 a 16-byte fingerprint is 5% of a stored 4 KiB chunk. And a database writes the same page in several places: in its log
as a shifted image, in a doublewrite buffer, and at home. Addresses find only the last of these.

## Options

Ratios are of the reducer alone, on the six streams, with batches of 64 MiB, a cache of 768 MiB and zstd level 3. They
include an estimate of the timeline's bytes.

| Option | pg | pgtext | pgcalm | maria | tree | batch | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| restic, for comparison | 11.3 | 4.5 | 10.2 | 2.6 | 3.9 | 3.6 | 5.1 |
| Deltas by address only | 18.1 | 6.9 | 14.3 | 4.3 | 4.3 | 3.8 | 7.1 |
| Deltas by anchors only | 35.5 | 36.1 | 43.9 | 37.4 | 8.7 | 7.6 | 22.8 |
| **Both** | 39.4 | 39.1 | 50.3 | 38.1 | 8.7 | 7.6 | **24.1** |

We built chunks first (`e98ec01`: about 4 KiB, cut by content, in frames of 256 KiB). On a running cluster they gave 12.2, 4.8, 11.1,
5.0, 7.6 and 5.3: a mean of 7.1, where the same benchmark now gives 25.9.

Comparing bytes needs the old bytes, which seemed the price. It turned out to remove the fingerprints, their tables, and all
trust in the index. The price is downlink, when the old bytes are not in the cache.

**The cache decides.** Half of these ratios come from the first copy still being in memory. That is true of a hot database
and not of a cold one:

| Cache, at effort 4 | Mean |
| --- | --- |
| 768 MiB, warm | 26.3 |
| Emptied after the first copy, no index | 14.2 |
| Emptied, and filled again through the index | 20.9 |
| 256 MiB, no index | 16.7 |
| 256 MiB, with the index | 18.7 |

That led to [a cache on disk](disk-cache.md), where the splitter's old block is weighed too.

## What went wrong on the way

- The first matcher gave 22.3 at 7.3 CPU s/GB, and made 9.4 million steps on `pg`. Any two pages of a table agree in dozens of
  short runs of padding. Keys of 128 bytes instead of 32, and valuing a run by its changing bytes instead of its length,
  brought that to 2.2 million steps, 24.1, and about 2 s/GB.
- Sorting a batch by address, to put like with like, gave 22.3 against 22.4 in log order. We sort by volume only.
- Looking for a closer version inside runs that had matched already gave 24.08 against 24.09 without. It is gone.
- The batch's size hardly matters once bases cross batches: 24.1 at 16 MiB, 24.3 at 128 MiB.
- With glibc's allocator a node grew to 4.2 GB, since buffers are freed on other threads than made them. jemalloc holds 1.1.

## Rows that are written twice

By now 85 to 90% of a database stream's stored bytes were literals. We dumped them, and tried what zstd's long-range matching would still find, at level 6.
These are stored bytes beside frames of 4 MiB:

| Window | pg | pgtext | pgcalm | maria | tree | batch |
| --- | --- | --- | --- | --- | --- | --- |
| One frame, with `--long` | 1.01 | 1.00 | 1.00 | 1.00 | 1.01 | 1.01 |
| 64 MiB | 0.99 | 0.97 | 0.98 | 0.88 | 1.01 | 1.00 |
| The whole stream | 0.99 | 0.97 | 0.98 | 0.88 | 1.00 | 1.00 |

So the matcher had left nothing at long range, except in `maria`. A window of 64 MiB would have to be read from its start. But it pointed to the cause: a new
row goes to the log, and later to its page, and is too short to be sure of an anchor. The reducer alone, on the four database streams:

| Anchors | pg | pgtext | pgcalm | maria |
| --- | --- | --- | --- | --- |
| One in 300 bytes, with keys of 128 | 46.8 | 46.7 | 57.6 | 43.2 |
| Keys of 64 | 46.6 | 46.7 | 57.6 | 43.7 |
| Twice as many | 48.4 | 48.1 | 59.5 | 49.2 |
| Four times as many, with keys of 64 | 49.1 | 48.6 | 60.5 | 53.8 |
| **A second pass over what is left: one in 48, with keys of 48** (`6bd06d0`) | 48.1 | 48.1 | 60.1 | 54.6 |

The second pass gains as much, leaves the hooks and the reach of the first table alone, and is easy to drop under load. It costs about a sixth of the reducer's CPU. The
file streams gain nothing from any of these. Nor does it gain once the log has left memory (40.4 against 40.3, with 128 MiB): a slice has too few marks for one row. The
matcher's other constants, each halved or doubled, gained nothing.

## Bounding a read

| Requests behind a frame | 2 | **4** | 6 | 40 |
| --- | --- | --- | --- | --- |
| Mean, first matcher | 19.9 | **22.3** | 23.3 | 24.1 |

Four keeps a first read at six requests, 1.8 s at 300 ms each. Depth is counted for each byte, not for each frame, or one deep
copy would spoil a whole frame as a base. Flattening a whole match when any part was too deep gave 21.2. Capping a write at 12
source frames cost under 0.1%; a cap of 4 cost 3.4%.

## Frames and effort

| Literals in a frame, at level 9 | 256 KiB | 1 MiB | **4 MiB** | 8 MiB |
| --- | --- | --- | --- | --- |
| Mean | 24.1 | 25.5 | **26.2** | 26.4 |

Small frames do not rescue a volume that random overwrites have aged. By our arithmetic a restore fetches about ln(blocks in a
frame) + 0.6 times the live bytes, so under 3 needs frames of 32 KiB and tens of thousands of requests for each GB. Storing the
stragglers again does it instead.

**Dictionaries** (`508614b`, removed in `546981b`) were trained on each pack, at 110 KiB. These are the literals' stored bytes
beside frames of 4 MiB without one, as the range of `pg`, `maria`, `tree` and `batch`:

| Frames | 16 KiB | 64 KiB | 256 KiB | 4 MiB |
| --- | --- | --- | --- | --- |
| No dictionary | 1.09–1.27 | 1.05–1.16 | 1.02–1.10 | 1 |
| The pack's own, counted | 1.04–1.09 | 1.02–1.06 | 1.01–1.05 | 1.01–1.06 |
| An earlier pack's, free | 1.04–1.10 | 1.02–1.06 | 1.01–1.05 | 1.01–1.04 |

A frame of 4 MiB is its own dictionary. Many groups don't shrink frames, since they share them. With batches of 2 MiB an earlier
pack's dictionary saved 4%, but a node so quiet has uplink to spare. Dictionaries would make frames of 16 KiB affordable, at 4 to
10% of the headline, should cheap random reads ever be worth that.

| zstd level | 1 | 3 | 7 | 9 | 12 | 16 |
| --- | --- | --- | --- | --- | --- | --- |
| Mean | 22.7 | 24.3 | 26.0 | 26.2 | 26.4 | 27.6 |
| zstd's CPU s/GB, on a busy machine | 0.6 | 0.8 | 2.8 | 3.7 | 12 | 63 |

So the dial rests at level 6, and goes to 16 only while the uplink has a backlog. Resting there doubled a node's CPU on the
lab's synthetic rows, from 17 to 32 s/GB, for 0.5%: on them level 6 is twenty times slower than level 1 and no smaller. Each frame now tries both on a sample of
128 KiB. That brought the node back to 15 s/GB, and left the real streams at 26.3.

### Other codecs

On a sample of each stream's frames, stored literals beside zstd 6:

| | Databases | tree | batch | CPU, beside zstd 6 |
| --- | --- | --- | --- | --- |
| zstd 6 with larger tables, or another shortest match | 0.98–1.02 | 0.99–1.00 | 0.99–1.01 | 1 |
| zstd 16 | 0.91–0.95 | 0.94 | 0.90 | 11–15 |
| xz 6 | 0.82–0.84 | 0.88 | 0.84 | 18–24 |
| bzip3 | 0.80–0.84 | 0.90 | 0.72 | 5–6 |

bzip3 is tempting: better than zstd 16 on all six, at under half its cost. But it expands about as slowly as it compresses, some 5 MB of the store each core-second (reasoned from
its design). A first copy always has a backlog, so it would get the top effort, and every later restore would need tens of cores to fill the link. We kept zstd.

## A cheaper lowest effort

Effort 1 missed 400 MB for each CPU second on `batch`. Its profile showed page faults first: each frame had a mapping of its own, under
2 MiB when data compresses badly and so in small pages, and was copied once more before encryption. One run each, on a quiet
machine, with `batch`'s files sent without a file system:

| | `batch`: ratio, MB/CPU s | Half noise, half zeros |
| --- | --- | --- |
| Before | 4.42, 276 | 637 |
| Recycled slabs, one copy fewer, and the benchmark's store no longer counted | 4.42, 471 | 852 |
| **And one anchor in 4** | **4.37, 663** | **1,317** |
| One anchor in 16 | 4.13, 571 | 1,380 |
| One in 4, and zstd level -10 or -30 instead of -5 | 4.03, 551 or 3.19, 722 | 1,283 or 1,236 |

On a running cluster with fio's large writes, the reducer then took 1.6 of 6.1 s/GB: a quarter clearing new pages, and a ninth each copying, in zstd and in AES. Two copies fewer for strips,
trying zstd on one strip in eight of noise, and prefetching the addresses (`f345a94`) gave 5.6, 4.8 and 5.6 s/GB in all, against 7.4, 6.3 and 5.3 in the runs between them.

## CPU over 400 groups, and memory

Over 400 groups the benchmark showed 50 to 73 s/GB, and we suspected the shipper. The profile showed TLS handshakes: the benchmark ran three commands for each group, inside the
measured time, for under 1 GB of writes. It now names its moments by time. The same stream went from 41 to 34 s/GB, and what is left is flat: timers, ticks and
commits for each group and second, over a run of which more than half is the wait for the last batch. The reducer's own part is about 5.

Four streams at once at 400 MB/s took a node to 2.2 to 2.4 GB, and to 2.0 without the disk cache. Beside the cache's 768 MiB, about 690 MiB were three batches and the records kept for the
next two. Batches of 64 MiB would save about 400 MB and double the packs and commits (reasoned), so we left the default. A smaller `node.cache_size` now shrinks them too.
