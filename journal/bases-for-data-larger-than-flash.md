# Bases for data that is fifteen times the flash

## The problem

With caches that hold all of the data, the mix of PostgreSQL, LevelDB, Redis and logs reduces 7.0 times at zstd 3. With flash and memory of a fifteenth of it, 3.5 times.

Figures are from `reducer-bench FOLDER pgstock+leveldb+redis+logs --effort 3 --cache 192 --disk-cache 192` on the tuning capture: 8.4 GB of writes, which leave 2,885 MiB of data.
The cache was on tmpfs and the machine was overloaded, so CPU seconds are rough and there are no rates. Each is one run. This capture's text never repeats, so its ratios are below the earlier 4.9 and 10.

| The ring | Ratio | CPU s/GB | Flash read, and written, for each byte of the hosts' |
| --- | --- | --- | --- |
| 192 MiB of memory and of flash | 3.46 | 19.6 | 0.11, 1.24 |
| Three times the flash | 4.94 | 20.4 | 0.83, 1.46 |
| 3,000 MiB of flash | 5.98 | 20.8 | 1.41, 1.10 |
| 400 MiB of memory, 2,000 of flash | 6.45 | 20.8 | 1.74, 1.35 |
| 3,000 MiB of each: **the roofline** | 6.97 | 18.2 | 0.22, 1.00 |

The small ring was hardly ever read. These programs write their data again in cycles: a rotation, a rewrite, a compaction. A ring that is shorter than a cycle drops every slice before it is wanted.
Meanwhile it holds what is dead: a log that was just compressed, or tables that were just compacted. It even wrote those again, because they had been used.

## The design

**Keep what is expected to save the most bytes for its time on the flash.** No rule knows what a log or a table is.

- Slices still form one stream, so marks, lending and mirroring work as before. The stream is cut into zones of 256 KiB, and any zone may leave.
- Each volume has two kinds of slices: what it wrote, and what that unfolded to. For each kind the cache counts how much came back, by a zone's age and by how many quarters of it had come back before.
  A zone's worth is the best rate of saving over any further stay. The worst of 64 random zones leaves. This is the idea of least hit density, with bytes for hits.
- A kind that gets no room would never show that it deserves some. So one mark in 16 stays after its zone has left.
- While the cache is short of room, slices are compressed with zstd 1, and get one mark for each 1.5 KiB that they then take.

What it learned, as the percentage of a new zone that is saved in each turnover:

| Kind | Not yet used | Three quarters used |
| --- | --- | --- |
| A log | 102 | 1 |
| Its gzip, unfolded | 4 | 0 |
| The unfolded files of LevelDB and of Redis | 62 to 86 | 10 to 14 |
| PostgreSQL | 4 | 7 |

So PostgreSQL gets almost none of a short cache when it shares one with these.

## What each change gains

| At 192 MiB of each | Ratio | CPU s/GB | Read, written |
| --- | --- | --- | --- |
| The ring | 3.46 | 19.6 | 0.11, 1.24 |
| **Zones and compression** | **5.71** | 20.8 | 0.34, 0.37 |
| And recall and unfolding bounded by the batch, not by memory | 5.76 | 20.8 | 0.34, 0.37 |
| And a table of fine anchors four times as large | 5.79 | 20.8 | 0.34, 0.37 |
| And a mark for each 512 bytes, with a table of 2% of the flash | 5.97 | 21.7 | 0.42, 0.37 |

All of those were read back and compared, and are from before the lanes.

With the lanes and the newer unfolder, and one thing changed at a time. These runs skipped the comparison, to save time:

| | Ratio | CPU s/GB | Read, written |
| --- | --- | --- | --- |
| **Zones and compression** | **6.04** | 21.7 | 0.32, 0.36 |
| Compression alone: the oldest zone leaves | 5.31 | 21.7 | 0.28, 0.36 |
| Zones alone: nothing is compressed | 4.90 | 17.5 | 0.38, 1.02 |
| Half the marks, in a table of 0.4% of the flash | 5.58 | 21.3 | 0.26, 0.37 |
| Recalled slices keep only 15% of a full memory | 6.03 | 21.3 | 0.31, 0.36 |

On a second capture, which decided nothing, one run with `--in-flight 3` gave **6.36** at 25 CPU s/GB. Every write was read back and compared, and nothing was downloaded.

Codecs, on 17 KB of each stream's text:

| | Redis | Logs | PostgreSQL | CPU s/GB on Redis, in and out |
| --- | --- | --- | --- | --- |
| LZ4 | 1.75 | 2.09 | 7.4 | 2.2, 0.45 |
| **zstd 1** | 2.36 | 2.97 | 11.5 | 5.0, 1.3 |
| zstd 1 with a table of 1,024 and matches of 7 | 2.23 | 2.89 | 11.5 | 3.6, 1.2 |
| zstd 3 | 2.41 | 3.02 | 12.0 | 5.5, 1.35 |

Slices of twice the size gain only 3% on text. The reducer as a whole pays up to 4 s/GB for compression, but only 1 or 2 more than with the ring, since it has fewer literals to seal.

## Wrong guesses

- That the limits on one batch, or the table of fine anchors, explained the step from 5.98 to 6.45. With short flash they are worth 1% together.
- That recalled slices push better bases out of memory. Evicting them first gained nothing.
- That learning could replace renewal. A busy page in a zone of idle data left with its neighbours, and an old test caught it. Such a slice is written again.
- That a zone with no history may be ranked by its age. It must be the time since its last use, which another old test showed.

## The splitter's old block

The reducer's half was [built later](ratio-at-speed.md#the-splitters-old-block), and gave 3% at best. An earlier model had the splitter read the block that a write replaces. On a large PostgreSQL and on MariaDB it gave 8.6 and 6.1 with no cache, against 6.9 and 6.2 for the ring and 9.1 and 6.7
for a compressed ring. With the ring it gave 9.5 and 10.3. It costs a read of the primary for each write, and in that form 1.25 bytes of LAN and journal for each byte, against 0.5.

LevelDB, Redis and logs write new files onto unrelated bytes, so it gains them nothing, and they make most of the mix's uploads. It is the better base only where large databases decide the total.

## Costs, and what is left

- **The target of 6.5 is missed at zstd 3.** It is 93% of the roofline there. About a third of what comes back has left.
- The table of marks takes 0.8% of the flash in memory, where it took 0.4%. For 1 TB that is 8 GB. It was [cut later](ratio-at-speed.md#memory-for-1-tb-of-flash).
- What was learned is lost at a restart, and the cache then drops the oldest zones until it has learned again. A zone's page of notes has room for about 440 marks, and the rest are lost at a restart.
- A cache of an earlier version starts empty.
- A cache that is under half full does not compress, so a warm benchmark shows none of that cost.
- Rows are still matched in memory, after a slice is opened. Matching them straight from flash was not built, and tracing a slice's runs is no faster.
- The cache's code grew from about 1,400 lines to 1,900.
