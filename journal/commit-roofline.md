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
**The p99 of 1.5 s is unexplained.** The CPUs were calm, so it is a regression or a stall of the host's disk. The intents' sync is the first suspect: time `e919b744` against `d58f8a2c`.
pgbench on QEMU's splitter failed at a mount, and nobody has looked for the cause.

    P="/usr/bin/python3 -m bench.peers --rounds 1 --effort auto"    # `qemu` in the old turns only
    $P --subjects varve qemu-nbd qemu --jobs commit8k commit8k-eight --megabytes 800       # 72 s
    $P --subjects varve qemu-nbd qemu --jobs pgbench-eight --seconds 10 --megabytes 1600   # 60 s
    /usr/bin/python3 -m bench.sustained --rate 600 --nodes 6 --groups 12 --hosts 16 --threads 8 --seconds 20 --volume-size 32   # 130 s
    $P --subjects varve qemu --jobs zipf8k seq256k                                         # 105 s
