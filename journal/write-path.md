# Making the write path faster

## The problem

At `baseline` Varve was slower than QEMU's tuned splitter on two of the three fio jobs. Commit 3b00385 has the
alternatives below behind switches (`T_NAME` in the environment). Trials ran on a quiet 8-core machine unless noted. Runs
of one setting differed by up to a factor of two, so only differences that repeated were acted on.

## Where it ended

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

Spinning is the one thing that would have met the goal for this job. A write crosses six sockets here and four in QEMU.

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
it took the leader's loop from 61% of a core to 40%, and small writes wait for that loop.

Choosing XXH3's vector code at run time gave 62 GB/s instead of 14. xxHash 0.8.1 then leaves the wide registers dirty, which
cut SSE code after it from 17 GB/s to 4, so `checksum()` clears them.

## What did not pay

- **Keeping fresh records in memory for the shipper.** It moved page faults onto the loop: 234, 167 and 104 MB/s on the 8 KiB
  job, against 235, 265 and 265 without. With memory already warm it won by 5 to 12%.
- **Allocators.** glibc, mimalloc and jemalloc gave 185, 159 and 172 MB/s in one run each on 32 cores. Huge pages, and
  returning memory later, changed nothing that repeated.

## Not built

The splitter sending to both copies. The follower still needs the leader's order before it can sync, so by reasoning a small
write keeps all its hops, and a host's link carries every byte twice. Striping one group over nodes was not tried either.
