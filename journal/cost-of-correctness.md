# What the fixes of 0.3.0 cost in speed

Each bug's file says what its fix should cost. This is the measurement of them all together, so it cannot say what each costs by itself.

## Method

An idle machine of 32 cores (AMD EPYC), optimised builds, the two commits in turn, three runs each. `varve-lab up --journal-size 4GiB` with its default slow store, and one volume of 1 GiB in a file. fio's NBD engine on a Unix socket
runs each load for 4 s, in the table's order, with data that compresses to half. Then `wait --shipped`, and `restore --from-store`, whose image must equal the primary.

| | 619139f | f71fcd7 |
| --- | --- | --- |
| Random writes of 4 KiB, one at a time, a second | 1,312, 1,286, 1,322 | 1,378, 1,273, 1,208 |
| Random writes of 8 KiB, 32 at a time | 17,603, 17,148, 17,903 | 18,937, 18,555, 17,723 |
| Random reads of 4 KiB, one at a time | 9,138, 9,577, 8,105 | 8,803, 7,772, 10,060 |
| Writes of 256 KiB, 8 at a time | 1,893, 1,833, 1,552 | 1,813, 1,510, 1,690 |
| Until all is shipped, in s | 5.4, 4.4, 3.9 | 5.0, 5.2, 5.0 |
| The restore, in s | 2.6, 2.8, 2.8 | 3.3, 3.0, 2.7 |
| CPU seconds of the whole run | 101, 91, 86 | 94, 88, 89 |

## What it shows

The ranges overlap in every row. The medians are worse for lone writes (3%), lone reads (4%), large writes (8%), shipping (0.6 s) and the restore (0.2 s). We had expected lone reads to lose much more, since
[they now wake a worker](bugs/small-read-of-a-stuck-disk-stops-the-host.md). The later shipping would fit [the proof of the bucket in each commit](bugs/one-node-ships-to-the-old-bucket.md), but three runs do not show that.

## The later fixes

The same method, after about sixty more fixes.

| | 619139f | 1c0cf75 |
| --- | --- | --- |
| Random writes of 4 KiB, one at a time, a second | 1,343, 1,315, 1,310 | 1,314, 1,286, 1,154 |
| Random writes of 8 KiB, 32 at a time | 17,056, 19,125, 19,936 | 18,174, 18,801, 18,952 |
| Random reads of 4 KiB, one at a time | 9,757, 9,592, 8,586 | 9,430, 8,309, 8,747 |
| Writes of 256 KiB, 8 at a time | 2,014, 1,932, 1,684 | 1,900, 1,758, 1,985 |
| Until all is shipped, in s | 5.4, 4.8, 4.2 | 4.5, 5.2, 5.4 |
| The restore, in s | 2.6, 2.7, 2.9 | 3.6, 3.3, 3.5 |
| CPU seconds of the whole run | 97, 93, 93 | 96, 96, 99 |

The restore is now slower in every run, by 0.8 s in the median. We have not traced which fix costs that, nor whether it grows with the volume.
The other ranges overlap. Their medians are worse by 2% for all three kinds of write, 9% for lone reads, and 0.4 s for shipping.

## The latest fixes

The same method, after about fifty more.

| | 619139f | a6d6a68 |
| --- | --- | --- |
| Random writes of 4 KiB, one at a time, a second | 1,466, 1,295, 1,151 | 1,343, 1,352, 1,253 |
| Random writes of 8 KiB, 32 at a time | 13,611, 19,881, 17,505 | 17,883, 20,164, 19,108 |
| Random reads of 4 KiB, one at a time | 8,747, 9,433, 9,029 | 8,769, 8,990, 8,281 |
| Writes of 256 KiB, 8 at a time | 1,858, 1,605, 1,781 | 1,822, 1,890, 1,593 |
| Until all is shipped, in s | 4.8, 4.6, 4.2 | 4.9, 6.0, 4.5 |
| The restore, in s | 2.7, 2.8, 2.7 | 3.2, 3.2, 3.0 |
| CPU seconds of the whole run | 100, 88, 89 | 95, 99, 92 |

The restore is still slower in every run, now by 0.4 s in the median. The other ranges overlap. The medians are worse by 3% for lone reads, 0.3 s for shipping and 7% for CPU.

Not measured: a rollback, which now [reads back what it overwrites](bugs/rollback-over-damaged-history-cannot-be-undone.md); writes during a first copy or a fill, which are now synced; several TCP connections to one export; a start after a crash; collection of a large store.

## The last fixes, and reduction

The same method, after about thirty more. Each run then also sent two captures of 300 MB through `-m bench.streams` at 50 MB/s (`SEED=7 TEXT=/usr/share/fpcsrc`), so its CPU seconds are not those of the tables above.

| | 619139f | b7d9ec53 |
| --- | --- | --- |
| Random writes of 4 KiB, one at a time, a second | 1,454, 1,353, 1,162 | 1,224, 1,247, 1,124 |
| Random writes of 8 KiB, 32 at a time | 19,756, 19,091, 16,610 | 17,949, 17,565, 13,691 |
| Random reads of 4 KiB, one at a time | 9,784, 9,083, 8,202 | 7,484, 8,484, 8,366 |
| Writes of 256 KiB, 8 at a time | 1,972, 1,618, 1,782 | 1,626, 1,577, 1,787 |
| Until all is shipped, in s | 4.3, 4.4, 4.6 | 5.3, 5.2, 5.6 |
| The restore, in s | 2.6, 2.7, 2.7 | 2.9, 2.7, 3.1 |
| Host bytes for each uploaded byte: LevelDB | 9.41 each time | 9.41 each time |
| Rotated logs | 5.27 each time | 5.27 each time |
| Highest lag, in s: LevelDB | 14.6 each time | 16.6, 14.6, 14.6 |
| Rotated logs | 14.6 each time | 16.6 each time |
| CPU seconds of the whole run | 201, 205, 211 | 221, 220, 226 |

Reduction is unchanged on these two streams. Every other median but LevelDB's lag is worse: by 8 to 10% for the four loads, whose ranges overlap, and by 0.2 s for the restore.
Shipping (0.9 s), the logs' lag (2 s) and CPU (8%) are worse in every run. We have not traced which fixes cost that.

The restore's loss was [traced later](every-feature.md#why-a-small-restore-from-the-store-became-slower), and most of it won back.
