# Where the shipper reads from

## The problem

The shipper read every record back from the journal. Groups lie interleaved there, and a read spans up to 32 KiB of other
groups' records, so the disk that hosts wait for read 250 to 270 MB/s while they wrote 200.
Every record was also parsed and checked once more.

## The options

| | |
| --- | --- |
| Keep the messages that brought the records | Tried twice before, and lost on throughput both times: see [write-path.md](write-path.md). Each message then lands in memory that is fresh, or in no cache |
| Read each segment once for all groups | Not built. A node follows as much as it leads, so it would still read twice what it ships |
| **Copy each committed record into pooled huge pages** | Built. Messages' memory is used again at once, and another thread touches new pages first |

`bench.sustained --rate 200 --volume-size 128` on 8 cores, f7eecd8 and 5458e4f in turn. The machine slowed during the second pair:

| | From the disk | From memory |
| --- | --- | --- |
| The disk's reads, MB/s | 270, 253, 268 | 48, 54, 49 |
| Cores used for reading and expanding | 0.44, 0.48, 0.53 | 0.11, 0.19, 0.14 |
| Nodes' CPU, s/GB | 13.3, 16.4, 16.8 | 13.4, 15.3, 14.4 |
| p99, ms | 4.4, 8.4, 9.2 | 5.3, 10.0, 6.6 |

So it frees the disk and saves about 1 s/GB. It did not move p99 beyond the noise, although the first two pairs, of an
earlier form, promised that (6.0 and 4.6 against 11.1 and 5.0). With `bench.peers`, and edd38fb, it no longer costs throughput:

| MB/s | From the disk | From memory |
| --- | --- | --- |
| 8 KiB skewed | 328, 349, 374 | 379, 379, 363 |
| 256 KiB | 786, 814, 795 | 775, 824, 787 |

Those jobs' p99 rose in every pair, though: by 1 to 25% for 8 KiB, and 11 to 22% for 256 KiB.

## What was wrong at first

- Dropping the oldest records when memory is full would, by reasoning, copy everything in a burst and find nothing, since the shipper is then
  far behind. So the newest are left out instead.
- Records were first freed at the group's next read. A quiet group's last read then kept every page of its batch in use, and 90 to
  110 MB/s still came from the disk. Now the shipper says what it has taken.

The reads that remain are most likely the refresher's, which looks at these small volumes all the time. On the estate, a node read under 1 MB/s.

## What was left alone

- **The loop.** In its profile the copy is 0.3% of the nodes' samples, and no shipping function is larger. The largest entries
  are the kernel's switching and waking, for each write's messages and sync.
- **etcd** took 1.0 to 1.8 s/GB here, but that is a fixed cost. Three members took 0.08 of a core when idle, and 0.145 at 34 requests a second.
  `GOMAXPROCS=2` made that 0.13, and `GOGC=400` nothing. `GOMAXPROCS=1` gave 0.095, but a large cluster needs more than one core.
