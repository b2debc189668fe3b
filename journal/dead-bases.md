# What a database's store holds beyond its need

## The problem

With short retention, PostgreSQL's store held about four times what its points need, and its objects kept rising. Skewed writes held 1.57 times. The target was 1.4.
[The ledger's page](the-ledger.md#a-databases-deltas) blamed chains of deltas, without having counted. Today's figures are in [the manual](../docs/performance.md#collection).

A real run says nothing for 20 minutes, so we wrote `aging-bench`. It plays one group of that benchmark, at a twentieth of its size, to whole nodes in the simulated world, and an hour takes five
minutes. It then hollows every pack exactly, once with and once without the bytes that are only bases. Figures here are its MB, one run each, unless they say otherwise.

| After 22 minutes, at `77ab696` | MB | |
| --- | --- | --- |
| Shown by a retained moment | 45 | An empty cluster stores 38 for the same points: that is the *need* |
| Only bases of those | 25 | |
| Dead, and not yet freed | 45 | A collection took over four minutes, and longer each time |
| Timelines, catalogues, the ledger | 1 | |

So chains were a third of the excess, and slow collections more than half.

We suspected that the need was unfair, since the empty cluster gets each point's blocks sorted by address. In the order in which the database wrote them it stores less: 37.8 against 40.8. The real
benchmark's need was too low by its timelines, and too high for a disk cache that did not hold the table. Both are mended, but that step then failed twice: on a full disk, and on a point that was older than a volume. So the real need is not measured. Its log is larger than the simulated one's, so it may need more.

## Freeing what is dead

| Each row includes those above | Minutes 31 to 45, and 46 to 60 | Objects, the same | Need |
| --- | --- | --- | --- |
| As it was | 114 at minute 22, and rising | | 38 |
| Each frame is followed once (`b7db991`), and refresh remembers its sample (`eb18b5c`) | 104, 117 | 1,828, 2,402 | 41 |
| Following may take 60% of the downlink, not 30% (`c5957e7`); refresh takes cold deltas (`ea3adbf`) | 94, 100 | 1,678, 1,738 | 41 |
| The matcher drops short runs, and finds rows in slices (`6f69e7e`) | 73, 76 | 1,674, 1,680 | 30 |
| The benchmark's nodes get upload caches, as real ones have | 71, 75 | 1,889, 2,486 | 30 |
| **Refresh looks past those** (`9b0af53`) | 72, 72 | 1,693, 1,566 | 30 |

- **Following copies** visited 128 packs side by side. A database's packs copy from their neighbours, so each frame was opened again for each depth. Marks of over 4 MiB for a depth
  also made packs count as wholly needed; the real run's are 23 to 31 MB in all.
- **Refresh filled the downlink.** Each look read 16 pages to learn how they compress, and a page of deltas lies in a dozen frames or more. We found it by turning hollowing off, which left the downloads as they were.
- **Objects rose for two reasons.** At first 60 packs with cold data kept about 700 others as bases, each for a few KB. We take that data for segments of the log that were never reused. Once that was cured the simulated hour
  levelled off, and the real one did not. Refresh read directories from the upload caches, which have each pack as it was before hollowing, so it saw no remnants for 50 minutes. The simulated nodes had no such cache.
- **Better matching shrinks the need too**, so it cut the store by a quarter and left the ratio at 2.4. We came on it in the steps of a frame: 150 for a page, most of them runs of 21 bytes from unrelated pages.

## Keeping fewer bases

None of these is in the product. The first four are after 14 minutes without hollowing, with a trial of the better matcher:

| What a new delta may lean on | Shown | Only bases | Uploads, KB/s |
| --- | --- | --- | --- |
| Anything, two packs deep | 33.6 | 17.0 | 95 |
| Only literals, in a base that is over six objects older (`99ed37a`, removed in `8244e36`) | 34.0 | 17.8 | 96 |
| The same, and a page gets a new slice only once it has drifted by a quarter | 31.4 | 14.4 | 104 |
| Over three objects older, and by a half | 38.6 | 12.1 | 113 |

We expected dead *steps* to be the weight of a chain, and the second row to remove it. It is dead *literals*: a version stores again whichever rows the matcher misses, and the next few copy those. Leaning only on
older versions moves those bytes from the second column to the first, and costs uplink, which is scarcer than store.

| Also tried | Result |
| --- | --- |
| Hollow a pack only once under a quarter is needed, or once points show next to nothing of it, so that it serves as a base for longer | 83 and 111 in minutes 25 to 36, against 69 |
| Cells of 16 bytes, not 128, since each level of bases rounds outward | Bases 24 against 27, and the store 86 either way. Marks are 2.4 times as large |
| Storing a retained version whole when its bases expire | Reasoned only: a whole page takes 1,200 bytes here, about what its delta and its dead bases take together |
| Storing it again against the retained version before | Not built. It is the only way that we see to 1.4. It needs the reducer inside hollowing, with both points in its cache, and gives a pack new bases that are themselves condemned |

With nothing dead left at all, this store would hold about twice its need. After 23 minutes the real one had 2.21 GB shown, 0.73 GB of bases and 1.04 GB dead.

## Skewed writes

`aging-bench --skew 0.8 --rate 3`, which needs 160 MB, in minutes 15 to 20:

| | Stored over needed | Objects |
| --- | --- | --- |
| Rewriting yields by lag (`e8b2bf7`), and refresh keeps at most a twelfth of the store twice (`eb18b5c`) | 1.42 | 829 |
| The same without refresh | 1.41 | 1,069, and rising |
| The same with refresh, on five times the link | 1.23 | 899 |
| **On the usual link, hollowing at 85% and not 75%** (`f9504e1` keeps 75% for the first time) | 1.33 | 836 |

We took refresh for the largest part. Its copies are a tenth of the need, but they spare as much in packs that wait to be hollowed again. The downlink is what binds: while it is full, a collection's
round trips take 22 s in place of 7. Hollowing from the upload caches would spare most of those downloads. We left it, since it would help only a retention as short as the benchmark's.

The real hour then gave 1.40 and 1.43, from 1.57. Even writes gave 1.38 and 1.40, where an earlier hour on other machines had 1.30. We did not find out why. Refresh could not see hollowed packs in these
runs, and so took their frames for emptier than they were; that is our suspect.
