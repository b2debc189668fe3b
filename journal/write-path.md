# Making the write path faster

## The problem

At `baseline` Varve was slower than QEMU's tuned splitter on two of the three fio jobs. Commit 3b00385 has the
alternatives below behind switches (`T_NAME` in the environment). Trials ran on a quiet 8-core machine unless noted. Runs
of one setting differed by up to a factor of two, so only differences that repeated were acted on.

## The first round

`baseline` and 6127f02 in turn, three runs each, on 32 cores, by `bench.peers`:

| | `baseline` | 6127f02 | QEMU |
| --- | --- | --- | --- |
| 8 KiB skewed, MB/s | 129, 177, 155 | 210, 222, 237 | 102, 119, 99 |
| its CPU, s/GB | 32.6, 24.4, 25.2 | 20.6, 19.7, 18.7 | 79.9, 61.2, 72.1 |
| 256 KiB, MB/s | 328, 392, 360 | 347, 369, 373 | 436, 450, 355 |
| 4 KiB one at a time, p50 in µs | 913, 856, 856 | 766, 692, 668 | 537, 514, 528 |

**Large writes gained nothing on that machine**, although the trials promised it. The reason is not known. The trials had
128 MiB volumes and these have 512 MiB, so first use of the page cache is one suspect. Shipping now reads the journal from
the disk instead of the page cache, which is another.

## What the profiles showed

- Waking a thread is dear on these virtual machines: waking and switching took 30% of the loops' time on large writes.
- So is the first touch of memory: page faults took 34 to 47% of the nodes' loops (with the cache described below), and
  up to 80% of compression's threads. With every file in memory, large writes were slower (314 to 506 MB/s) than on the disk (484 to 638).
- A quarter of the splitter's samples were in `ext4_block_write_begin`. The first copy's read-ahead makes huge folios, and a
  small write walks all their buffers. The primary is now opened for random access; the splitter's workers then used 8% of
  a core instead of 23%, in one run.

## Getting one small write to the disk

4 KiB, one at a time, p50 in µs:

| | Runs | |
| --- | --- | --- |
| A thread, on space that was only allocated | 741, 856, 709 | |
| A thread, on space filled with zeros first | 635, 643, 635 | Filling kept |
| The loop itself blocks, while one host waits alone | 553, 514, 494; later 477 | Removed: a stalled disk would freeze the node |
| io_uring | 502, 537, 594; later 473, 395 | Kept |
| Loops spin for 300 µs before sleeping | 289, beside 453 without | Removed: it takes three whole cores |

io_uring first looked useless (864 against 823 on 32 cores, and 481 against 453), and was dropped. Later runs reversed that,
and on the 8 KiB job it used less CPU in every pair (17.0, 12.9 and 15.4 s/GB against 18.3, 16.8 and 19.9). Its writes can
outlive a killed process, so a restart waits for them on the file's lock. Sockets stay on epoll; io_uring was not tried there.

A write crosses six sockets here and four in QEMU. Spinning came back later, under a condition: see haste, below.

`fdatasync` with one batch in flight gave 137 MB/s on the 8 KiB job on 32 cores, and direct writes 180. On 8 cores the two
could not be told apart. Nor could one batch in flight from four: that was kept on the strength of the bare disk, which
synced 4,063 writes a second at depth 1 and 11,211 at depth 4.

## Large writes

| 256 KiB, MB/s | Runs |
| --- | --- |
| LZ4 at the splitter, and TLS off the loop | 501, 638, 484 |
| Without LZ4 | 380, 416, 545 |
| With TLS on the loop | 512, 391, 610 |

LZ4 also halves what this data takes of the LAN and the journals. TLS off the loop gained no throughput. It was kept because
it took the leader's loop from 61% of a core to 40%, and small writes wait for that loop. That was reversed later.

Choosing XXH3's vector code at run time gave 62 GB/s instead of 14. xxHash 0.8.1 then leaves the wide registers dirty, which
cut SSE code after it from 17 GB/s to 4, so `checksum()` clears them.

## What did not pay

- **Keeping fresh records in memory for the shipper.** It moved page faults onto the loop: 234, 167 and 104 MB/s on the 8 KiB
  job, against 235, 265 and 265 without. With memory already warm it won by 5 to 12%.
- **Allocators.** glibc, mimalloc and jemalloc gave 185, 159 and 172 MB/s in one run each on 32 cores. Huge pages, and
  returning memory later, changed nothing that repeated.

## The second round

Commit 346efdb has these alternatives behind switches that a running process reads from a shared file, so that settings
took turns in one warm lab, for about a second each. "8 cores" and "32 cores" are quiet machines. Two switches shared a slot
by mistake: `EAGER=12` also allowed only 12 small calls in flight, of the 16 that the job can make.

### Where it ended

`baseline` and aa7c882 in turn, three runs each, on 32 cores, by `bench.peers`:

| | `baseline` | aa7c882 | QEMU |
| --- | --- | --- | --- |
| 8 KiB skewed, MB/s | 146, 172, 156 | 245, 246, 215 | 118, 117, 86 |
| its p99, ms | 5.9, 5.2, 15.7 | 4.5, 4.5, 4.4 | 8.2, 8.2, 15.0 |
| its CPU, s/GB | 29.0, 24.5, 25.2 | 18.3, 19.2, 23.1 | 79.8, 65.6, 89.6 |
| 256 KiB, MB/s | 360, 353, 332 | 459, 477, 397 | 447, 392, 363 |
| its CPU, s/GB | 10.6, 10.3, 11.0 | 9.5, 9.1, 10.4 | 6.6, 7.2, 7.9 |
| 4 KiB one at a time, p50 in µs | 799, 881, 889 | 537, 506, 502 | 627, 553, 522 |
| its p99 | 1,319, 1,417, 1,384 | 872, 848, 881 | 971, 905, 840 |
| its CPU, s/GB | 197, 217, 213 | 449, 419, 413 | 169, 150, 142 |

Against the first round, the 8 KiB job gained little but a lower p99. An earlier comparison, at 61f7ddf, had a worse 4 KiB run:
p50 594, 469 and 522 against QEMU's 553, 545 and 553, and p99 1,106, 799 and 840 against 913, 848 and 864.

The same with b4e1fa0, which also has the window on each copy's link and the paced background work:

| | `baseline` | b4e1fa0 | QEMU |
| --- | --- | --- | --- |
| 8 KiB skewed, MB/s | 137, 152, 148 | 262, 223, 236 | 113, 96, 111 |
| 256 KiB, MB/s | 316, 346, 346 | 461, 445, 481 | 474, 401, 481 |
| 4 KiB one at a time, p50 in µs | 799, 848, 872 | 477, 506, 473 | 510, 506, 553 |
| its p99 | 1,188, 1,384, 1,483 | 774, 799, 774 | 791, 782, 1,188 |

The read jobs followed, and a time limit cut them off in four of the six runs. In the pair that ended, Varve read 943 and 2,776
MB/s where `baseline` read 1,037 and 3,729, but nbdkit was also 15% slower on the large reads. A loss there is not ruled out.

The second round's start and end in turn, on 8 cores of which the host took up to 0.3 for other work:

| | e40e30e | aa7c882 | QEMU |
| --- | --- | --- | --- |
| 8 KiB skewed, MB/s | 134, 177, 288 | 153, 206, 304 | 168, 156, 170 |
| 256 KiB, MB/s | 482, 573, 392 | 558, 433, 609 | 534, 246, 634 |
| its CPU, s/GB | 7.8, 6.8, 8.3 | 8.7, 9.8, 7.5 | 5.1, 7.8, 4.5 |
| 4 KiB one at a time, p50 in µs | 569, 594, 586 | 326, 399, 1,466 | 428, 553, 522 |

The 1,466 is not explained. All processes together used under one core in that run, so they were hardly polling. Six more runs,
four of them confined to two or four cores, gave 293 to 420.

### Where the time goes

The 32-core machine is slow for a reason that no profile names. A cache line takes 170 to 415 ns to pass between two of its
cores, and every hop on loopback passes many. With all loops polling, one hop of a 4 KiB write took 14 µs on 8 cores and 50 to
75 µs on 32. QEMU slows by the same factor: 183 against 120 MB/s on the 8 KiB job.

- **8 KiB:** the splitter's loop is 90 to 97% busy, and the busiest node's 80%. No function takes more than 14% of the first: the
  primary's `pwrite`, sending, receiving, waking fio, LZ4. CBOR is about 2%.
- **256 KiB:** no loop is over 70% busy. The time is spread over the whole way. Means on 32 cores, of 4.9 ms: fio and its
  socket 1.4, LZ4 0.44, to the leader 0.5, to the follower 0.47, its sync 0.85, two replies 0.54, the primary 0.63. Twice QEMU
  would need 2.3 ms.
- A wrong guess: the leader's loop seemed 80% busy on large writes. The HTTP client's thread had the same name.

### What was kept

**Haste.** Polling always costs a core in each process at any load. So the splitter asks for it only while a host sends each
write within 300 µs of the last answer, eight times running. 4 KiB, p50 in µs:

| | 8 cores | 32 cores |
| --- | --- | --- |
| Sleeping | 510, 432, 403 | 807, 766 |
| The nodes poll | 350, 395, 350 | 561, 545 |
| The splitter too | 285, 285, 245 | 506, 684 |

It doubles or trebles the CPU of that job, which is the price. A loop stops polling when another thread keeps its core for
0.5 ms. At first it then stopped for 250 ms, the likely cause of the 684. Now the pause starts short, and grows.

**Fewer hops.** TLS and the journal's copy of a 256 KiB write are back on the loop: 436 and 423 MB/s against 372 and 356 on 32
cores, and 709, 835 and 795 against 661, 683 and 752 on 8.

**LZ4 on the loop from 16 KiB.** It halves what the 8 KiB job writes to the disk. With one splitter it changed little (242 and
236 MB/s against 240 and 245 on 32 cores). With a splitter for each volume it gave 298 and 316 against 240 and 249.

**Sending 12 KiB or more at once**, not at the end of the loop's turn. Four volumes of one group gave only 142 to 210 MB/s with
no loop saturated: all 64 writes moved as one convoy. Sending at once gave 233, 230 and 215 against 210, 207 and 160. With
four groups it gave 281, 252 and 264 against 233, 242 and 262. On 8 cores it changed nothing.

**An allocator arena for a node's loop**, because it was seen waiting for a lock that compression held. It gave no throughput.
In the splitter it raised peak memory from 100 MB to 144 MB, so the splitter has none.

### What lost

| | With | Without | |
| --- | --- | --- | --- |
| Holding a deep queue's writes until all have come (afdeb3d); 8 KiB, 32 cores | 207, 217, 177 | 218, 260, 249 | CPU 16.4, 15.7, 20.2 s/GB against 22.7, 17.4, 18.3. The stages no longer overlap. Holding only 60 KiB gained nothing |
| One call in flight for each volume; 8 KiB, 8 cores | 298, 304, 255 | 347, 357, 393 | Two calls, or a pause of 150 µs between them, made no clear difference |
| Fresh records in memory for the shipper, with the loop's own arena; 256 KiB, 8 cores | 494, 701, 681 | 678, 781, 774 | It removes all reads of the disk. Probably each message then lands in memory that no cache holds |
| Polling under any load; 8 KiB, 32 cores | 214, 226 | 240, 245 | Busy loops hardly sleep anyway |
| Huge pages for all memory; 256 KiB, 8 cores | 846, 833, 888 | 678, 781, 774 | No gain on 32 cores, and the 8 KiB job's p99 rose from about 3.5 to 5.3 ms |
| CUBIC instead of the machine's BBR; 256 KiB, 32 cores | 401, 429 | 416, 430 | |

### The three questions of the design

All on one machine. None was measured on separate machines.

| | 8 KiB, MB/s | 256 KiB, MB/s | 4 KiB p50, µs |
| --- | --- | --- | --- |
| Through the leader, on epoll; 32 cores | 231, 265 | 416, 430 | 477, 502 |
| The splitter sends to both copies; 32 cores | 222 | 410 | 545, 461 |
| Sockets on io_uring; 32 cores | 188, 218 | 350, 407 | 643, 578 |
| Through the leader; 8 cores | 367, 402, 405 | 669, 632, 709 | 317, 313, 313 |
| The splitter sends to both copies; 8 cores | 345, 338, 265 | 737, 756, 715 | 338, 264, 305 |

**Sending to both** (`BOTH=1`): the follower keeps payloads in memory, and joins them with the leader's order. It moves
encryption from the leader to the splitter, which is the busiest loop, and doubles a host's traffic. The prototype has no
failover: a second run of each large job on 32 cores stalled, most likely as the switch changed under it, and is left out.

**io_uring for sockets** is Asio's own (`-DBOOST_ASIO_HAS_IO_URING -DBOOST_ASIO_DISABLE_EPOLL`). OpenSSL still makes its own
reads and writes, so each wait costs a request and saves none. A TLS layer built for completions was only reasoned about.

**Striping one group** was not built. Its ceiling was measured instead: the same four volumes in four groups spread their
payloads over all nodes, with no shared order to pay for. That gave 252 to 281 MB/s against 215 to 233 in one group, so at
most a fifth, and the splitter is the limit in both.

**Several loops in one splitter** were measured as one splitter for each volume, and not built: at the end that gave 279, 236 and
245 MB/s, against 245, 246 and 215 with one.

## The third round

The 8 KiB and 256 KiB goals were still missed by half. So this round first asked what any design could reach, by taking
parts away. Commit 70333f9 has the switches, and `bench/trial.py`, which lets settings take turns in one warm lab. MB/s in
three runs of 1 to 1.5 s, on a quiet 32-core machine:

| | 8 KiB | 256 KiB |
| --- | --- | --- |
| QEMU, and the goal that follows from it | 110, 100, 109: about 425 | 383, 412, 413: about 805 |
| Varve | 208, 242, 256 | 427, 539, 503 |
| Shipping paused | 262, 244, 246 | 484, 568, 512 |
| Every file in memory | 289, 331, 288 | 539, 597, 539 |
| Both | 302, 317, 274 | 558, 664, 595 |
| A splitter for each volume, and all loops polling | 310, 305, 256 | |
| nbdkit, which protects nothing | 1,934, 2,112, 2,077 | 1,456, 1,634, 1,591 |

So neither the disk nor shipping is the limit: with both gone, the goals are still a third away. What remains is the cost of
moving a write through three processes. nbdkit, with no log at all, spends 20 µs of CPU on an 8 KiB write there, spread over
its threads. The splitter's one loop spends 31 µs, and the goal allows it 19. More loops in the splitter move the limit to the
nodes' loops, at about 3 times QEMU.

### Kept: polling while busy

The second round found no gain in polling under any load, from two runs. That was wrong. A loop that works over 35% of its time
now polls for 0.1 ms after each turn. The sender is spared the interrupt, and the loop keeps its core and its caches.

| | Sleeping | Polling |
| --- | --- | --- |
| 8 KiB, 8 cores, MB/s | 352, 305, 287 | 406, 379, 357 |
| 8 KiB, 32 cores, files in memory | 298, 309, 304 | 322, 326, 313 |
| 256 KiB, 32 cores, files in memory | 561, 595, 599 | 604, 684, 648 |
| Its CPU, s/GB | 10.0, 9.2, 10.5 | 10.5, 9.4, 10.6 |
| A steady 600 MB/s on 32 cores, p99 in ms | 10.5, 17.1, 35.8 | 8.5, 9.7, 17.8 |
| Its CPU, s/GB | 23, 23, 22 | 26, 23, 23 |
| A steady 200 MB/s on 8 cores, p99 in ms | 3.9, 4.5, 5.9 | 4.4, 4.4, 4.3 |

The third run at 600 MB/s lost 77 CPU seconds to the host's other tenants. Polling without offering the core, or from 5% of load,
made the steady p99 on 8 cores worse (5.3, 8.9, 4.3; and 8.8, 4.7, 5.9) for up to half more CPU.

`std::ranges::copy` of constant bytes turned out to be a plain loop in libstdc++ 12, and 3% of the splitter's. It is `memmove` now.

### One busy group on more cores

Four splitters wrote 128 KiB at depth 16 to one group, which fills its leader's loop. Reduction and expanding already use all
cores. The idea was to give the loop's TLS to other threads as well, from 100 KiB and not from 768:

| 32 cores, polling | MB/s | The leader's loop |
| --- | --- | --- |
| As it is | 882, 828, 746 | 100% busy |
| Sending on threads | 756, 883, 749 | 91 to 97% |
| Receiving too | 710, 806, 567 | 89 to 92% |
| Sending on threads, and a window of 4 MiB to each copy | 869, 986, 790 | 90 to 96% |

The loop stayed nearly as busy without its TLS. Handing work to a far core and taking it back costs what the work did, and
the copies for the journal and the shipper then read bytes that another core wrote. The larger window was not taken, because
a quiet group pays for it (see [the tail](tail-latency.md#a-loud-neighbour)). So a group's writes still pass one loop, which
carries about 0.8 GB/s there, and 1.5 GB/s of 1 MiB writes on the 8-core machine. That is about a node's 10 Gbit/s link, and more
than the whole estate's sustained load. Only striping would lift it, and that is not built.

### What else lost

| | With | Without |
| --- | --- | --- |
| Each loop pinned to a core; 8 KiB, 32 cores, MB/s | 335, 281, 328 | 322, 326, 313 |
| And nothing else on those cores | 322, 288, 295 | |
| Pinned; a steady 600 MB/s, p99 in ms | 19.3, 7.4, 8.4 | 24.8, 9.2, 11.2 |
| The primary and LZ4 on threads; 8 KiB, 8 cores | 315, 333, 292 | 352, 305, 287 |
| Link-time optimisation; 8 KiB, 8 cores, MB/s | 346, 346, 336 | 349, 341, 320 |
| Its CPU, s/GB | 14.7, 14.2, 15.1 | 15.7, 14.7, 15.4 |
| OpenSSL 3.5, beside Debian's 3.0; 256 KiB, 8 cores | 728, 677, 668 | 686, 697, 634 |

Pinning may help the tail, but a product cannot know which cores are its own. Newer OpenSSL encrypts 3.6 times as fast on these
processors, and encryption is a quarter of the leader's samples, so a gain was expected. None showed: those samples are probably
where bytes from another core are first touched. One or four small journal batches in flight, LZ4 off or always, and sending at once
or only at the end of a turn, all stayed within the runs' spread, as before.

### Where it ended

`baseline` (e98ec01) and 027693f in turn, three runs each, on 32 cores, by `bench.peers`:

| | `baseline` | 027693f | QEMU |
| --- | --- | --- | --- |
| 8 KiB skewed, MB/s | 119, 155, 145 | 242, 226, 241 | 110, 109, 85 |
| its p99, ms | 17.2, 5.5, 5.9 | 4.8, 4.8, 4.1 | 9.2, 9.9, 15.3 |
| its CPU, s/GB | 33.1, 27.7, 29.1 | 20.6, 21.9, 21.4 | 77.7, 73.1, 81.6 |
| 256 KiB, MB/s | 350, 331, 337 | 481, 507, 465 | 414, 419, 495 |
| its CPU, s/GB | 10.8, 11.1, 10.4 | 9.8, 9.3, 10.1 | 7.1, 7.0, 6.3 |
| 4 KiB one at a time, p50 in µs | 954, 995, 1,057 | 498, 528, 481 | 578, 514, 569 |
| its p99 | 1,466, 1,532, 1,761 | 782, 856, 799 | 881, 823, 881 |
| its CPU, s/GB | 233, 244, 261 | 417, 442, 403 | 151, 138, 154 |

Against the second round's 262, 223, 236 and 461, 445, 481, that is no gain on small writes and 5% on large ones: less than
the trials promised. The trials ran in a warm lab, and these start fresh. Shipping also changed meanwhile. It now takes records from
memory, which costs the leader's loop a copy, and on 8 cores the 8 KiB job's p99 rose with it, from 3.6, 3.3, 3.9 ms to 5.0, 4.5, 4.4.

Reads of 8 KiB were measured on 8 cores for the first time, and reach only half to two thirds of nbdkit's there. One loop serves
all four volumes, where nbdkit has four processes. That, more than writes, is the case for several loops in a splitter.
