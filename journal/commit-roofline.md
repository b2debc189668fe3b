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

## Polling while a host commits

Commit 15277e9a has the designs below behind switches. Turns of a third of a second were too long for so noisy a machine. So a small NBD client kept its connections to one lab, and settings took 30 turns of 30 ms in a random order, on 10 cores.
The disk and the other cores were still shared. These figures are from a quiet spell.

| Writes of 8 KiB a second | One writer | Eight | Depth 32 | CPU for a lone commit, µs: the splitter; the nodes' loops |
| --- | --- | --- | --- | --- |
| As it was | 844 | 5,097 | 12,397 | 365; 449 |
| The loop writes and syncs the primary, by the kernel's AIO | 830 | 4,863 | 11,583 | 289; 458 |
| The splitter's loop polls | 970 | 5,388 | 12,973 | 1,153; 425 |
| The nodes' loops too | 1,202 | 5,857 | 13,991 | 954; 1,652 |
| **And the primary's thread** | 1,323 | 6,260 | 14,084 | 1,225; 1,503 |
| All loops poll, and the splitter's writes the primary | 1,280 | 6,261 | 14,850 | 751; 1,507 |
| All loops poll, and the follower takes no time | 1,260 | 6,343 | 13,898 | 911; 1,554 |

**Writing from the loop** gains no commits: the loop is then woken in the worker's place. It saves a fifth of the splitter's CPU. But a frozen file system stops `io_submit`, and so every volume of the host, and the tally's write would be on the loop too. Not kept. Journals have long been written so, through io_uring.

**Fewer hops** were not built. Their ceiling was: a follower that answers before its sync leaves only the leader's own, which is about what sending to both copies and answering the splitter could reach together.
That gave 5 and 8% beside polling, and 11 and 6% without it in a noisier run. The real designs would double a host's traffic, or have it check hashes and labels in the leader's place. [An earlier trial](write-path.md#the-three-questions-of-the-design) of the first gained nothing.

**The tally's sync** before each report costs nothing that shows: 588, 4,135 and 9,927 without it, and 596, 4,138 and 9,947 with it. No write waits for it.

**Polling** had been [removed before](cost-of-a-write.md#polling) for its CPU. It is kept now only for hosts that flush steadily, which a load without flushes never pays for. Two failures shaped the rest:

| | One writer, a second | So |
| --- | --- | --- |
| Polling that never offers its core | 721 from 693, and 459 with the primary's thread. Probably the scheduler puts woken threads behind a poller, once most of the machine is busy | It yields at each turn |
| Yielding, on cores that others wanted | 348 from 1,190, on a loop device. A thread that yields waits a whole slice, where one that is woken goes first | It polls only while cores are idle, and rests once it has lost its core |
| A rest of 100 times what was lost | 928 from 738, and nothing for eight writers | 20 times |

The finished rule, with [write intents](write-intents.md), in 24 turns of 100 ms. Each cell has the three thirds of the run. Varve's volumes were restored and compared.

| Commits a second | `6edc5e47` | Sleeping | Polling | qemu-nbd, direct I/O | Polling, beside that |
| --- | --- | --- | --- | --- | --- |
| One writer, scattered | 594, 574, 638 | 786, 720, 841 | 1,052, 1,114, 1,296 | 1,630, 1,582, 1,700 | 0.70 |
| One writer, sequential | 592, 536, 551 | 704, 702, 692 | 1,160, 1,035, 1,039 | 1,678, 1,361, 1,551 | 0.70 |
| Eight | 3,340, 3,136, 3,439 | 3,816, 3,506, 4,159 | 4,650, 4,284, 4,748 | 5,539, 5,212, 6,294 | 0.80 |

Those shares are not settled. A minute earlier, in the run with the longer rest, qemu-nbd gave 2,488 and 6,945, and Varve 0.37 and 0.52 of that.

| Sleeping, and polling | One writer | Eight |
| --- | --- | --- |
| Five of the ten cores kept busy | 771, and 908 | 3,596, and 3,841 |
| All ten. By its CPU it then hardly polls | 515, and 465 | 1,903, and 1,966 |

pgbench through nbdfuse gains less, since that route takes most of its time. Five turns of 1 s, not restored:

| Transactions a second | Sleeping | Polling | qemu-nbd |
| --- | --- | --- | --- |
| One client | 238, 246, 258, 231, 229 | 248, 259, 271, 232, 239 | 328, 287, 162, 313, 337 |
| Eight | 787, 855, 943, 839, 1,291 | 938, 1,011, 1,038, 981, 1,560 | 1,346, 1,099, 1,545, 1,078, 1,480 |

So eight clients get 0.75 by the medians, where the goal is 0.85. An earlier run on smaller volumes gave 0.65.

Deep queues and large writes gained nothing, and the splitter's CPU has risen. Polling would give a deep queue an eighth more for over twice the CPU, and a splitter cannot well tell one from a steady load that waits for nothing.

Not measured: QEMU's splitter, the tail at 600 MB/s, disks of their own, and a real network.

## Beside the last release, on a fresh machine

Old is `6edc5e47`, and new is `a7e536c4`, which polls and syncs [write intents](write-intents.md). Time ran out after **two old runs and one new one**, so no target is shown to be met.
The 32 CPUs waited for the host for 174 s in the first old turn, 2 s in the new one and 49 s in the second old one, which favours the new. All shared one disk. Every result was restored and compared.

| | Old 1 (noisy) | Old 2 | New 1 | Target |
| --- | --- | --- | --- | --- |
| commit8k a second: Varve / qemu-nbd | 530 / 1958 = 0.27 | 842 / 2236 = 0.38 | 1128 / 1951 = **0.58** | 0.6 |
| commit8k-eight | 3187 / 6447 = 0.49 | 3930 / 7225 = 0.54 | 5087 / 6218 = **0.82** | 0.8 |
| QEMU's splitter a second: one, eight | 432, 475 | 497, 628 | not run | |
| Varve beside that | 1.2, 6.7 | 1.7, 6.3 | 2.3 to 2.6, 8.1 to 10.7 * | 1.5 |
| pgbench-eight tps: Varve / qemu-nbd | 781 / 1516 = 0.52 | 1062 / 1983 = 0.54 | 1075 / 1732 = **0.62** | 0.85 |
| zipf8k MB/s: Varve / QEMU's splitter | 232 / 78.8 = 2.9 | 213 / 69.5 = 3.1 | **155**: 2.0 to 2.2 * | 4, never under the old |
| seq256k MB/s, likewise | 475 / 362 = 1.3 | 498 / 419 = 1.2 | **423**: 1.0 to 1.2 * | 2, never under the old |
| 600 MB/s: hosts wrote | 582 | 601 | 601 | |
| p50 / p99 / p99.9 ms | 14.5 / 1683 / 2687 | 4.1 / 14.9 / 39.9 | 5.5 / **1479** / 2074 | bare disk + 2 ms |
| Longest wait of a write, ms | 241 | 89 | 218 | |
| Splitter's CPU s/GB | 7.52 | 8.57 | **9.13** | 4 |
| Nodes' / etcd's CPU s/GB | 19.9 / 2.7 | 17.9 / 2.3 | 17.5 / 3.1 | |
| Peak MB: node / splitter; peak lag s | 2287 / 44; 18.2 | 2104 / 37; 8.0 | 3270 / 58; 10.8 | |

\* Against QEMU's runs in the two old turns.

Commits gained about 30% on the calmer old run, and pgbench 1%. The shares rose more, since qemu-nbd was slower in the new turn. Unflushed writes and the splitter's CPU are worse than in both old runs.
[The next section](#what-the-slowest-1-wait-for) looks into the p99 of 1.5 s.
pgbench on QEMU's splitter fails before the mount: `mkfs.ext4` gets "Invalid argument" as it writes out. Giving QEMU's logs sectors of 512 bytes did not help.

    P="/usr/bin/python3 -m bench.peers --rounds 1 --effort auto"    # `qemu` in the old turns only
    $P --subjects varve qemu-nbd qemu --jobs commit8k commit8k-eight --megabytes 800       # 72 s
    $P --subjects varve qemu-nbd qemu --jobs pgbench-eight --seconds 10 --megabytes 1600   # 60 s
    /usr/bin/python3 -m bench.sustained --rate 600 --nodes 6 --groups 12 --hosts 16 --threads 8 --seconds 20 --volume-size 32   # 130 s
    $P --subjects varve qemu --jobs zipf8k seq256k                                         # 105 s

## What the slowest 1% wait for

The commit "Time each stage of a write, with switches to try" has timers, switches and `bench.probe`, and the next one removes them. They were measured on `3c9451b1`, on three fresh machines of 32 cores,
under the load of 600 MB/s above. Primaries and the store were in memory, **so the durable primary is no suspect there.** Journals, caches, etcd and the hosts' state directories shared one disk. Only the lumpy runs were restored.
**No change below gained enough to be kept, so the tail is not mended.**

### Seconds: the disk slows down, and the busiest volume falls behind

| p50 / p99, ms | A calm run, 12 s | A bad run, 32 s | All files in memory, 12 s |
| --- | --- | --- | --- |
| One synced write of a journal | 1.9 / 6.3 | 1.9 / **42** | 0.23 / 2.2 |
| From joining the journal's queue until synced | 2.7 / 7.5 | 4.5 / **200** | 0.39 / 4.5 |
| How late a node's loop comes to a timer | 0.14 / 1.3 | 0.14 / 4.5 | 0.2 / 2.7 |
| From the splitter until saved | 3.8 / 11 | 6.3 / **240** | 1.9 / 13 |
| A wait for an intent after that, in at most one batch of nine | 0.56 / 3.2 | 0.66 / 6.3 | 0.33 / 7.5 |
| Waking the primary's thread | 0.05 / 0.47 | 0.06 / 0.79 | 0.06 / 0.79 |
| The primary | 0.03 / 0.33 | 0.04 / 0.66 | 0.03 / 0.39 |
| From when the write was due | 4.4 / 12.5 | 9.4 / **6,260** | 2.5 / 20 |
| CPU seconds lost to other tenants | 1 | 24 | 10 |

The first two runs went through switches like those below. In the bad run each second's p99 was 8 to 22 ms from the 2nd to the 14th. It then rose to 6.8 s within seven seconds, and fell for eleven. The disk averaged 561 MB/s, where calm runs give it 700.
The busiest volume makes about 4,500 writes a second, with at most 128 in flight. So it falls behind whenever a write takes over 28 ms, and that is how waits of 200 ms become a p99 of seconds.

The first suspect was wrong: in turns without intents, a journal's write had the same p99 of 42 ms. So it had with the caches nearly stopped.
Why the disk slows cannot be seen from inside the machine. Our guess is its host's write-back. It happened in two of the three runs of 20 s or more (p99 204, 6,260 and 13 ms, the last with early reuse of segments), and in none of five of 12 s.
A run of 8 s under `perf record` also stalled for a second, as the profiler ended. In one run of `6edc5e47` (3.3 / 18 ms), the disk's requests took three to seven times as long for the last four seconds, with no backlog.
These runs are too few to say whether 0.4.0 brings the slowing on, or only has less room for it.

### Milliseconds: the disk has two thirds more requests than under 0.3.0

It gets 47,000 a second, and got 28,000. Intents are nearly all of the difference. Few writes wait for one, but every journal's write queues behind them.
Settings took turns of 0.5 s in three calm runs. The p99 is that of the median turn. In a fourth run, which lost 32 CPU seconds, it was 22 as it is, 18 without intents and 28 to 32 for the others.

| Each by itself | p50, ms | p99, ms | Thousand requests a second |
| --- | --- | --- | --- |
| As it is | 4.9, 5.0, 4.7 | 11.0, 9.7, 9.9 | 50 to 51 |
| No intents. It breaks a promise, and bounds what any cheaper form could gain | 3.7, 3.5, 3.2 | 10.1, 8.8, 8.8 | 30 to 34 |
| One list of intents for each round trip, unless a write waits. Three times as many then do | 4.9, 4.7, 4.4 | 12.2, 10.1, 8.5 | 44 to 48 |
| The caches rest ten times as long | 4.4, 4.2, 4.8 | 9.8, 10.0, 10.4 | 49 to 51 |
| The caches write 64 KiB at a time | 5.3, 4.8, 4.9 | 10.5, 9.8, 10.9 | 48 to 52 |

Reusing a segment as soon as it is released gave 4.7 / 12.7 over one whole run, like the calm runs without it.

**The roofline.** Six bare writers of 64 KiB (`fio --direct=1 --sync=dsync --iodepth=2`) got 628 MB/s on fresh blocks, with 1.1 / 5.0 ms, and 772 MB/s on used ones, with 0.5 / 4.5.
A write waits for two such syncs, so this disk allows no p99 of 5 ms at this load. With no disk at all, the best seconds had 6 to 7 ms.
Three nodes at 150 MB/s, lumpy, had a p99 of 6.7 and 7.1 ms in runs of 15 s, with the shared pages below.

### The first second

Its p99 was 34 to 89 ms in every run, also in memory and with 0.3.0. The time passes before a write is saved, and mostly outside the journal. **The cause is not found.** Two guesses were wrong:

| Guess | Tried | The first second's p99, ms |
| --- | --- | --- |
| Each direct write borrows a huge page, and a first touch holds the loop for 0.3 to 42 ms | Writes share pages. That saves most of a run's 100 touches | 50 and 42, from 48 and 43 |
| New links make the kernel double a node's table of descriptors, which takes a small program with threads 21 to 24 ms | Reserving 32,768 at the start. But the table stayed at 256 without it, so only larger nodes can meet this | 61, 53 and 47, from 89, 58 and 41 |

Untried: the links for large frames are opened only once the first such frame comes.

### Writes without a flush, and the splitter's CPU

Here the primary shares the disk. Three turns of 0.7 s each, in MB/s:

| | `zipf8k` | `seq256k`, while the disk stalled now and then |
| --- | --- | --- |
| `6edc5e47`, a minute later | 283, 276, 257 | 505, 477, 530 |
| As it is | 178, 125, 123 | 379, 134, 179 |
| No intents | 191, 141, 126 | 215, 137, 400 |
| Intents after a delay that shrinks whenever a write waits | 144, 110, 133 | 358, 180, 330 |
| One batch on the primary at a time | 145, 129, 133 | 191, 68, 318 |
| Two | 177, 128, 139 | 202, 190, 219 |
| The primary written directly, and not synced | 164, 144, 142 | 255, 199, 434 |
| The primary in the page cache, as in 0.3.0 | 209, 199, 214 | 456, 170, 453 |

So the durable primary is about half of the small writes' loss, and intents alone under a tenth. The rest is not accounted for. The last two rows break [the rule for primaries](never-roll-forward.md).
Unprotected qemu-nbd, which syncs nothing in these jobs, gave 519 to 630 and 660 to 952 on another of the machines.

At 600 MB/s a splitter takes 9.5 to 10 s/GB in calm runs, and took 8.3. Of 9.9, the loop has 6.7, the primary's threads 2.5 and large frames 0.7.
In a profile, switching tasks and the kernel's locks have 26%, LZ4 8% and copies 8%. No function of Varve's has 0.4%. With 1.9 switches for each write, 4 s/GB would need writes to wait for each other.

## The last set for 0.4.0

Old is `6edc5e47`, and new is `2b7b9085`, in turn on a fresh machine of 32 cores. The peers ran in the new turns. Time ran out after the commits of the third. Every result of Varve's was restored and compared.

| | Old | New | qemu-nbd | QEMU's splitter | Target |
| --- | --- | --- | --- | --- | --- |
| Seconds that the CPUs waited for the host | **660**; 5; 70 | **299**; 29; 0.2 | | | |
| `commit8k` a second | 791; 616; 788 | 411; 1,431; 1,204 | 1,324; 2,188; 2,571 | 265; 521; 545 | 0.6 of qemu-nbd: **missed** twice. 1.5 times the splitter: met |
| `commit8k-eight` | 4,374; 3,361; 3,703 | 1,511; 5,860; 5,865 | 5,940; 7,661; 7,941 | 419; 632; 642 | 0.8: **missed**. 1.5 times: met |
| `pgbench-eight` | 1,189; 892; 988 | 666; 1,433 | 1,655; 2,249 | | 0.85: **missed** |
| `zipf8k`, MB/s | 261; 192; 154 | 127; 169 | | 56; 114 | 4 times, and never under the old: **missed** |
| `seq256k`, MB/s | 227; 626; 506 | 342; 456 | | 349; 448 | 2 times, likewise: **missed** |
| CPU of `commit8k`, s/GB | 185; 252; 188 | 581; 347; 414 | 33; 26; 24 | 260; 177; 166 | |
| 600 MB/s: hosts wrote | 446; 601; 598 | 589; 601 | | | |
| p50, ms | 112; 2.9; 4.7 | 27; 9.1 | | | |
| p99, ms | 10,820; 10; 78 | 1,878; 30 | | | The bare disk's and 2: **missed** |
| Longest wait of a write, ms | 663; 63; 107 | 217; 127 | | | |
| Splitters' CPU, s/GB | 6.4; 7.9; 8.3 | 7.1; 9.3 | | | 4: **missed** |
| Nodes' | 21.3; 16.8; 17.3 | 17.8; 18.8 | | | |
| etcd's | 2.8; 2.0; 2.5 | 3.5; 3.4 | | | |
| A node's peak, MB | 2,283; 2,568; 2,248 | 2,943; 3,013 | | | |

- In the calmer turns the new programs make 1.5 to 2.3 times the commits, and 1.6 times the transactions. In the second, writes without a flush are 12 and 27% slower, and the p50 and p99 at 600 MB/s three times as long.
- **In the busy turn their commits fell to a third or a quarter, and the peers' only by a quarter to a half.** Polling may do harm when the host takes cores away. That is untested: the wait is known only for a whole turn, and the old programs' commits seem to have run before theirs.
- The old programs have a p99 of seconds on a busy host too. The bare disk was not timed in this set.

`VARVE_BIN` names each turn's programs. To save time, `bench.sustained` was changed to make its twelve restores side by side, after its figures are taken.

    P="/usr/bin/python3 -m bench.peers --rounds 1 --effort auto"
    $P --subjects varve qemu-nbd qemu --jobs commit8k commit8k-eight --megabytes 400     # 68 s
    $P --subjects varve qemu-nbd --jobs pgbench-eight --seconds 8 --megabytes 1600       # 45 s
    $P --subjects varve qemu --jobs zipf8k seq256k --megabytes 1600                      # 80 s
    /usr/bin/python3 -m bench.sustained --rate 600 --nodes 6 --groups 12 --hosts 16 --threads 8 --seconds 20 --volume-size 32   # 85 s
