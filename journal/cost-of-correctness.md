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
[they now wake a worker](bug-small-read-of-a-stuck-disk-stops-the-host.md). The later shipping would fit [the proof of the bucket in each commit](bug-one-node-ships-to-the-old-bucket.md), but three runs do not show that.

Not measured: writes during a first copy or a fill, which are now synced; several TCP connections to one export; a start after a crash; collection of a large store.
