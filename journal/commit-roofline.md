# Where a database's commit spends its time

## The problem

An application waits for a write and a flush. Varve carried a third of an unprotected disk's commits, and [writing the primary durably](never-roll-forward.md) had slowed deep queues.
The tally, the hash of each write, confirmed labels and the keeping of released segments had never been timed.

All figures are from fio, with the jobs of `bench.peers`, on 12 cores of a virtual machine. The primary, three journals and etcd shared one virtio disk, with one queue, no FUA, and ext4 without a journal.
**Other work used that disk and the other cores throughout.** So labs ran side by side and took turns of 0.5 to 4 s, and a difference under a tenth means little.

## The stages

`perf record` of the system calls of a splitter and its nodes, over 387 commits of 8 KiB from one writer, at `1999746d`. In µs:

| Stage | Median | p99 | What it is |
| --- | --- | --- | --- |
| The splitter has the write, until it sends it | 17 | 107 | Checksum, hash, encryption |
| Until the leader sends it on | 62 | 291 | A wake-up |
| Until the follower has it | 57 | 254 | A wake-up |
| Until the follower answers | 267 | 4,609 | **The disk:** two journals' writes and flushes |
| Until the leader answers | 62 | 1,308 | A wake-up, and the leader's own sync if it is later |
| Until a worker writes the primary | 74 | 473 | Two wake-ups |
| The write | 105 | 626 | **The disk** |
| `fdatasync` | 85 | 4,864 | **The disk** |
| Until the reply is sent | 21 | 112 | The tally |
| Until the next write is read | 101 | 5,829 | The client, and its flush, for which nothing is left to do |
| Sum | 851 | | |

The disk takes 457, and nearly all the rest is threads waking each other. In a profile, switching tasks and waking others are the two largest costs of both loops, and no function of Varve's has 1%.

| Roofline, from those medians | µs | Beside unprotected qemu-nbd, which takes 490 |
| --- | --- | --- |
| Today's order | 851 | 0.58, and 0.39 to 0.46 by whole runs, since the tails count twice |
| Today's order, if the hops between processes cost nothing | 596 | 0.82 |
| The primary beside the journals, on a disk of its own | 624 | 0.79 |
| The floor: that, with two hops and one journal to a disk | about 380 | 1.3 |

## What the recent changes cost

| | |
| --- | --- |
| The tally | At most 21 µs of a commit, of which the write is 5. At depth 32, about a twentieth of the splitter's CPU. Left as it is |
| A hash for each write | It covers the record's checksum, and not its bytes. Too small to show in a profile |
| Confirmed labels | No round trip: the follower sent 458 times for 405 writes, heartbeats included |
| Fresh blocks in the journal | A bare synced write takes 280 to 380 µs and not 130 to 150 at 12 KiB, and 560 and not 370 at 512 KiB. This lasts until a node reuses segments, and only above the 32 MB/s at which priming stops |
| Priming | While nodes fill new segments with zeros, the journals' stage took 538 µs and a write's median 2.0 ms, against 267 and 1.2 afterwards. It is a slowing of some seconds after a start, and no stall |
| A durable primary | Below |

Writes a second, three runs each in turn:

| | qemu-nbd, direct I/O | `6edc5e47` | `ed41fbe5` |
| --- | --- | --- | --- |
| `commit8k` | 1,957; 2,194; 1,773 | 442; 626; 670 | 415; 793; 663 |
| `commit8k-eight` | 10,329; 8,721; 9,569 | 4,260; 4,278; 3,373 | 3,647; 5,232; 3,805 |
| `deep8k` | 27,067; 22,843; 25,937 | 29,725; 29,542; 26,066 | 17,432; 12,026; 14,253 |
| `seq256k` | 3,721; 3,397; 3,516 | 2,496; 2,148; 1,963 | 1,458; 1,466; 1,349 |
| The splitter's CPU for a lone commit, µs | 202 to 257 | 638 to 677 | 378 to 399 |

**The loss in deep queues was not won back.** The old code outran the bare disk, because its primary was the page cache, and these runs of 0.7 s never paid for that.
This disk behaves as if it served one request at a time: 38 µs for a scattered 8 KiB, and 280 for 256 KiB. Two journals of half-compressed data add as many bytes again. That allows about 1,770 large writes a second, and Varve has four fifths of it.

## What was tried

| | By itself | |
| --- | --- | --- |
| **Search only as far as the one extent that is asked for** | `qemu-img map` over 16,384 holes: `varve serve` 1.7 s and a splitter 4.8, where both took over 25 and qemu-nbd takes 1.5. `convert`: 5.6 and 9.5, where both took over 25 and qemu-nbd takes 3.8 | Kept. A splitter still gives each search to a worker, since `lseek` may wait for the disk |
| **Join neighbouring writes of a batch** | Sequential 8 KiB at depth 32: 40 to 45 µs of the splitter's CPU a write, from 48 to 49. The rate is within the noise | Kept |
| Every loop polls for 300 µs before it sleeps (`bd7df90d`) | One writer: 1,016 to 1,389 a second, from 790 to 938. Eight: 4,824 to 6,004, from 4,617 to 5,048. Depth 32: 15,970 to 18,703, from 13,226 to 15,631 | Removed. A lone commit takes 2.8 ms of CPU and not 1.2, so one busy writer holds three cores, and a node's are needed for reduction |
| The same for 50 µs | One writer: about a tenth more, for 45% more CPU. Eight: nothing | No |
| One or two batches on the primary at a time, and not four | Eight writers: 4,131 to 4,494 and 3,742 to 4,715, from 4,617 to 5,048. Depth 32: about a tenth less | Four stays |
| Priming at any rate up to 200 MB/s, in steps of 256 KiB or 1 MiB | Eight writers: within the noise. Depth 32: 11,190 and 10,066, from 15,311, once each | No. The zeros cost the disk more than they save |

The wrong guess was that the new safeguards had a price worth winning back. What is left is the order of the two syncs, and the number of hops.

Not measured: pgbench, QEMU's splitter, the tail at 600 MB/s, and disks of their own.
