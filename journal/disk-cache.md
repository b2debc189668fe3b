# Where a cold page's base comes from

## The problem

The [first design](reduction.md) compared new data with 768 MiB of frames in memory. The customer has 15 TB behind each node,
and at 50 MB/s that memory lasts about a minute, while a database rewrites a page at a checkpoint, minutes apart. So the
warm benchmark was the exception. Two stand-ins showed the loss: all six streams on one node gave about 10 where unlimited memory
gave 16.7, and the three large database streams with 128 MiB gave 12.0 where it gave 42.6.

Borrowing through the index hides this on volumes of 1 GB, since it soon fetches all of them. It cannot on large ones: it
downloads a frame of 1.25 MiB for a page of 8 KiB.

## Options

The reducer alone, with 128 MiB of memory and batches of 16 MiB, so that nearly every page is cold. Reads and writes are of
the node's disk, on `pgtext`, for each GB of host writes.

| Base | pg | pgtext | maria | Reads | Written, GB |
| --- | --- | --- | --- | --- | --- |
| Memory, and borrowing | 21.2 | 9.4 | 8.7 | | |
| The block's old content, as a splitter would read it (`508614b`) | 23.0 | 10.3 | 18.8 | | |
| Frames' literals on disk, found by anchors (`672f011`, with two later fixes) | 33.6 | 31.8 | 16.1 | 58,000 | 0.09 |
| Whole pages on disk, memory keeping what was used last (`2ca6b12`) | 36.2 | 32.4 | 29.3 | 107,000 | 0.76 |
| The same, memory first in, first out | 37.6 | 35.7 | 37.2 | 97,000 | 0.44 |
| **The same, reading only what memory cannot give** | **38.6** | **38.7** | **38.1** | 99,000 | 0.43 |
| Unlimited memory | 42.6 | 42.9 | 42.3 | | |

The chosen row gave 16.3 on all six at once, with the default memory.

**The splitter's old block** loses because a database writes a cold page somewhere else first. PostgreSQL logs its image long
before it goes home, and at that address the old content is an older log. The page is paid for in full there, and by the time
the splitter could help, the log's copy is the better base. MariaDB gains, since its doublewrite copy shares a batch with the page.

That row came from a stand-in: a local store played the splitter. So we then built the real thing (`a6f7f90`, removed in `dfaf47e`).
The splitter reads what each write replaces, and sends the two's XOR along in LZ4, if that is under half the write. The node keeps a checksum of each
page and its place in the store, and turns a page that agrees into a slice. On a running cluster at 100 MB/s, with 128 MiB of memory, one run each:

| Base, beside memory and borrowing | pg | pgtext | maria | Mean | CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| Neither | 22.2 | 10.1 | 11.2 | 13.6 | 15 to 24 |
| The splitter's old block | 23.3 | 9.9 | 18.6 | 16.3 | 18 to 25 |
| **The disk cache** | 36.0 | 35.3 | 38.0 | **36.4** | 19 to 23 |
| Both | 39.9 | 37.8 | 37.1 | 38.3 | 23 to 28 |

Both together gain 5%, so the removing commit is wrong to say that it adds nothing. We kept the disk cache alone. The 5% costs a fifth more CPU, and a read of the
primary before each write. Even from the host's page cache, that took fio's 8 KiB job from 354–361 MB/s to 279–326 in three pairs of runs, and its p50 from 1.3 ms to 1.5–1.7.
In life it is a trip to a disk. The trial's map of pages was in memory, and took 90 to 180 MB for these
volumes of 2 GiB. For 15 TB it would be another store on disk, to be rebuilt after each move of a group.

Two rounds of this comparison were void. The first gave 13 for all four rows, since a batch of 128 MiB pushed its own bases out of 128 MiB of memory. That was a fault of the
product's, and a batch is now at most a sixth of the cache. In the second the splitter gained nothing at all: the lab strips `VARVE_*` from the environment, and the
trial's switch with it.

The old block has one real merit: it works on a page that the node has never seen. With nothing cached after the first copy, the four
database streams gave 25.6 with the stand-in and 18.2 without; with borrowing too, 38.7 and 38.3. That is a gain on a page's first
visit only, against a cost on every write. **Fetching the last version by address from the store** has the same ratios at
best, and downloads a frame for each page.

**Literals alone** are a tenth of the size, and were our first choice. But they lose a page that was stored as copies, and
the changes since a page was first stored, which each later visit then stores again. A slice of whole pages carries the
places of its runs instead, flattened to two requests' depth, so that any later frame may copy from them.

**A compressed memory cache** was only reasoned: twice the reach, where the disk gives a thousand times.

## What went wrong on the way

- Asking the disk only about anchors that memory did not know gave 15.0 on `pgtext`, against 24.3 for asking about all. Memory
  often knows the anchor, in a frame whose base has left.
- Skipping a slice because its frame was in memory gave 36 on a running cluster where the old design gave 41. We blamed eviction during
  the batch, and making room first did not help. The frame's anchors led to newer versions whose bases had left. Now a slice is
  skipped only if memory really gives the 128 bytes at its mark: 42.6 on `pgtext`, from 38.0.
- Keeping whatever a new frame leans on filled memory with old frames of 4 MiB, each for a few pages. Without the disk, first
  in, first out is no worse (23.9 against 24.0 at 256 MiB), and it lets literals lie end to end in recycled huge pages.
- Reading only the newest slice for each 4 KiB saved 40% of the reads, and gave 29.0 against 37.6: the newest slice with an
  anchor is often another page's. One mark for each 4 KiB instead of 2 gave 34.6.
- Writing a page once it has drifted by a 32nd gave 37.6 and wrote 0.74; by a sixteenth, 36.8 and 0.44. We took the reach.
- The first slices named their own frame before its length was known, and what copied from them could not be read. The
  benchmark's comparison caught it. The builder now asserts that each copy lies inside its base.

## The journal's disk

The cache shares it. In three pairs of 40 s runs of `bench.sustained`, p99 was 13 to 14 ms with the cache and 15 to 33 ms without, and CPU
was 20 to 21 s/GB either way: no cost that this noise could show. Its writes were later paced, for the sake of
[write latency](tail-latency.md). On `pg+pgtext` at 250 MB/s, one run before that gave 38.4 and one after gave 33.9, probably since slices are dropped
while the disk is behind.

## Staying warm

We had left the cache to die with its process, since restarts are rare. But every upgrade restarts each node, and the balancer moves
groups. `bench.caches` ships half of `pgtext`, lets something happen, and counts the second half, with 128 MiB of memory so that the disk
decides. restic gets 4.45. One run each at effort 4, on a busy machine:

| Design | Nothing | Restart | Move | Failover |
| --- | --- | --- | --- | --- |
| `206f0ef`, which borrows frames from the store, at 0.4 bytes down for each written | 42.9 | 12.5 | 13.0 | 13.0 |
| Marks in a log; peers lend slices for the writes of which under half is known | 42.3 | 42.2 | 20.5 | 12.6 |
| Unknown is judged for each 4 KiB | | | 32.5 | 26.6 |
| Twice the budget for lending; 30 s between the halves, as between checkpoints | | | 32.0 | 34.5 |
| Lent slices come in order, with only the marks that still lead to them | | 41.1 | 31.5 | 31.4 |
| Ask for every anchor | | | 41.1 | |
| **Ask for every anchor that is no mark here, and let no lent mark replace a local one** | | | **39.5** | **40.8** |

- **The proof that a pack was stored** turned out cheap: a note in the same log when its commit ends. (It proved only the name, so slices now [wait for the upload](bugs/node-reverted-with-its-memory-overwrites-packs.md#slices-wait-for-their-upload).) That it is *still* stored needs nothing new, since
  the objects of a writer that is not enrolled count as condemned.
- **Lending, not copying.** Copying a group's slices at a move needs to know whose they are, and a slice may serve several groups. Lending
  moves only what is written again, and the index already says who has it.
- **Three wrong guesses about the last quarter.** It was not the budget, and not old slices hiding new ones, though that was real. A database's pages
  share anchors, in their tables of row pointers, so a page that the node has never seen looks partly known. Only switching each filter off showed it.
  Asking for everything scores best, but would fetch the hot pages again in every batch, ever staler.
- **The mirror needs time.** It goes at 64 MB/s, and starts only once slices are being recalled. With 10 s between the halves, the successor still downloaded 0.17 bytes for each written.

## Staying warm with the defaults

With the effort on `auto`, a restart once gave 26.3. The dial had probably fallen to 1, which kept no slices, so `auto` now keeps them at any effort. We thought that was all. But the
table above is of 128 MiB of memory, and with the default of 768 MiB the first run gave 41.0 warm, 36.0 after a restart, 35.9 after a move and **15.8** after a failover.
A small memory had flattered us: it made the warm run as bad as the others.

- **The failover.** Mirroring began once slices were recalled, and a memory that holds everything recalls none. It now begins once writes resemble the slices.
- **The other 12%** were there at a fixed effort too. The reducer alone, with a restart between the halves of `pgtext`:

| | KB for the second half | Warm |
| --- | --- | --- |
| As it was | 11,262 | 9,835 |
| A slice for every page, in case pages drift unseen while memory serves them | 11,158 | |
| Every anchor is a mark | 11,054 | 10,551 |
| Every slice is read, whatever memory has | 11,195 | |
| Recalled slices get fine anchors | 10,844 | 9,645 |
| **A page's address is a mark** | **10,172** | 9,824 |

Three wrong guesses, and then we printed what was left unmatched. It was a table that PostgreSQL had vacuumed: two bytes of every row of 48 had changed, so no anchor survived. Memory
finds such a page by its address, and the disk could not. With 128 MiB of memory this gains 14% even when nothing restarts. It is probably also what the splitter's old block had added.
A log that reuses its files would have every old page read for nothing, so each volume has a credit for such guesses. We kept the fine anchors too: they gain 4% on `pglarge`.

A first copy also outran the cache's disk, and whole batches got no slices. A batch now waits for the disk, unless it is late.
All that was measured with the lab in memory, where the target was met. On a real disk, a move then gave 31.7 and a failover 35.0, against 40.5. A trace showed slices dropped during the first copy: the lab's journal
of 1 GiB left a batch 0.3 s of patience. A page that got no slice never gets one while memory serves it cheaply. We blamed the small journal, but one of 16 GiB gave 31.7 after a restart and 28.1 after a move, against 39.0.
The same programs then gave 41.0, 41.0, 39.3 and 39.5. The missed run was not traced; its disk was probably slower. A trial that waits until the lag is 20 s gave 41.9 warm, 41.3 after a restart and 39.5 after a move. But its
lag never passed 5 s, so it shows only that the target is met when no slice is dropped, and we did not keep it. The cure would be to cut a page's slice later, when it is matched from a frame that got none.
So the target is met only where the disk keeps up with the first copy.

## A database far larger than the cache

`pglarge` has 2.4 GB of rows and indexes, with skewed updates. restic gets 3.67. With 128 MiB of memory:

| Disk cache | A slice that is used is written again from the oldest half | From the oldest quarter | Never |
| --- | --- | --- | --- |
| 160 MiB, so the caches are an eighth of the data | 8.99 | | |
| 192 MiB | 9.10 | | 9.15 |
| 640 MiB | 10.29 | 10.40 | 10.44 |

We expected renewal to be the gain here, and it is a loss of 1%: a hot page drifts by a sixteenth, and gets a new slice anyway. It
stays for the case that this stream lacks, in which pages barely change while other groups' data passes through the ring. A unit test covers that.
Most of this stream's cost is each page's first visit, which no policy of a small cache can save.
