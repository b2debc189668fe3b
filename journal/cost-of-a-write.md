# What a write costs

## The problem

The [data plane](data-plane.md) left 8 KiB writes at 18 to 32 CPU s/GB and 256 KiB at 9 to 14, where its prototype took 6 to 7 and 4 to 6.
It was even dearer than 0.1.0. So we counted every thread's time, and sampled the whole machine, with both side by side.

Unless noted, figures are from virtual machines of 8 cores with library assertions on. Their hosts were shared: one setting gave 121 to 257 MB/s
within a minute, and all costs rose and fell together. So settings took turns in one running lab, and a difference under a tenth
counts only where it repeated. Commits 5644331 and a4b9a16 have the switches.

## The account

At 77ab696, in CPU s/GB. The prototype is set up as Varve is: encryption on each hop, answers through the leader, and no polling.

| | 8 KiB: Varve | Prototype | 256 KiB: Varve | Prototype |
| --- | --- | --- | --- | --- |
| MB/s (QEMU: 122 and 465) | 260 | 500 | 495 | 978 |
| The splitter's loop, and its workers that compress | 3.0 | 1.6 | 2.0 | 0.9 |
| Writing the primary, and replying | 2.0 | 0.8 | 0.7 | 0.5 |
| The nodes' loops | 7.7 | 2.3 | 2.7 | 1.5 |
| Shipping, at effort 1 | 7.3 | | 4.1 | |
| etcd | 3.1 | | 0.9 | |
| **Counted** | **23** | **4.7** | **10.4** | **2.9** |
| Not counted: the lab's store; fio; the kernel's workers | 3; 2; 1.5 | 0; 2; 1 | 1 to 3; 0.7; 0.4 | |

- **Half is work that the prototype does not do:** shipping, etcd and writing the primary back. We had guessed 10 to 20%.
- **Two to four s/GB of shipping at 8 KiB is the first touch of memory.** A run of four seconds starts three empty caches, and these machines
  take about 2 s to back a new gigabyte. The one run that seems to have met backed memory gave 352 MB/s at 12.2 s/GB. Huge pages for everything,
  and keeping freed memory for 20 s, changed nothing in these short runs.
- **The path itself costs twice the prototype's, and no part of it stands out.** No function of ours takes 0.07 s/GB in a loop. Together they take 1.6,
  copies and the allocator 0.7, and handing writes to the primary's thread 0.6. Sockets and the cipher cost about the same in both.
  An 8 KiB write takes 0.9 TCP segments, a quarter of a journal batch and 0.6 switches of thread.
- **The alarm for encryption is not it:** it does not show among the forty dearest functions of a node's loop. The splitter's proof takes about 0.15.

So the prototype with shipping and etcd added would take about 11 s/GB on a cold machine. The goal of 12 leaves nothing for the rest.

## What holds the throughput

At 8 KiB the splitter's loop is 75 to 80% busy and the nodes' 55 to 70%, so a write queues at every hop. With no shipping, no write-back
and journals that were written beforehand, it still carried only 262 to 333 MB/s. The prototype reached 3.5 to 4.9 times QEMU there, shipping nothing.

At 256 KiB the limits are the leader's loop, at 80%, and the one disk, which takes about 1.4 GB/s. QEMU fills it with three bytes for each of the host's.
Varve wrote one to the journals, half to the lab's store and up to half to the primary, and read a third back. Even without that read, twice QEMU would
need the whole disk. With the store in memory it gave 596 to 654 MB/s, and with shipping and write-back paused 715 and 828.

## What was wasted

| Found | Change | Effect |
| --- | --- | --- |
| The disk was read at 0.3 bytes for each one written, though the shipper's records were in memory. Refresh looked at the present moment, and so read and expanded the whole backlog | It looks at the last shipped moment (86e7770) | No reads. About 0.7 s/GB, and 200 MB/s of the disk at a steady 600 |
| Idle etcd took 0.16 cores, and up to 0.48 beside a load | Heartbeats at 50 ms, not 25, and two threads (b157446) | At 4 KiB, 60 to 94 s/GB became 34; 42 with the heartbeat alone, and 30 with one thread. `bench.failover` stayed at medians of 153, 450 and 525 ms |
| A segment that the writer had taken was never filled with zeros, so neither was a new node's first | Priming goes on ahead of the writer (0d704c0) | A lone write's p50 fell from 872 and 774 µs to 627 in one lab, as it reached a primed segment. Later runs gained less |
| A fast writer's volume was written back four times for each checkpoint | Passes end when they stop shrinking (7cdde04) | Not separated. No write-back at all gave 7% at 256 KiB |
| The leader's loop encrypted and sent large frames | A worker does (84b5221) | 621, 596, 654 and 631 MB/s against 485, 595, 596 and 654, with the store in memory. The loop takes 0.3 s/GB less, and the node 0.3 more. With the store on the disk it is within the noise |
| The benchmark waited for four groups in turn, and counted an idle cluster meanwhile | It waits for all at once | About 1 s/GB at 8 KiB, which is no gain of Varve's |

We first blamed the reads on records that had found no page ready in memory, and gave the shipper more spare pages. A count showed that almost none had.

## Polling

Loops polled in two cases: for 1.5 ms while a link carried one write at a time, and for 0.1 ms while they were over 35% busy. Both are gone (c2ccaff).

| 4 KiB, one at a time; 32 cores, optimised | p50, µs | p99, µs | CPU, s/GB |
| --- | --- | --- | --- |
| Polling (77ab696) | 510, 412, 481 | 922, 709, 823 | 446, 355, 416 |
| Sleeping (84b5221) | 782, 709, 741 | 1,450, 1,335, 1,483 | 203, 183, 189 |
| QEMU | 578, 502, 528 | 971, 791, 840 | 157, 136, 146 |

This is a real loss: sleeping misses both goals by about a third, where polling met the one for latency and missed the other nearly threefold. But polling held
three cores for one host, and what it hid is these machines' slow wake-ups. The first runs with primed segments gave 627 to 668 µs beside QEMU's 578 and 684,
and we took the goal for met. They were the good end of the spread: nine later runs on 8 cores gave 602 to 1,188. The prototype itself took 725 to 774
there, beside QEMU's 700.

| 8 KiB | Polling while busy (0940906) | Sleeping |
| --- | --- | --- |
| 8 cores, MB/s | 254, 282, 292, 266, 271 | 257, 289, 297, 233, 322 |
| Its CPU, s/GB | 20.6, 18.9, 18.2, 19.7, 19.1 | 18.3, 16.1, 15.5, 20.1, 14.1 |
| 32 cores, MB/s | 261, 266, 291 | 236, 252, 239 |
| Its CPU, s/GB | 22.6, 20.2, 18.7 | 18.2, 17.3, 18.4 |

So that rule buys an eighth more throughput where cores are spare, and nothing on a node's eight, for 2.5 s/GB on both.

## What lost

Medians of three to nine turns.

| 8 KiB | MB/s | The loops, s/GB |
| --- | --- | --- |
| As it is | 238 | 11.4 |
| A volume with three writes in flight gathers 64 KiB, for up to 0.3 ms | 198 | 12.1 |
| Every volume does | 216 | 11.7 |
| It gathers all 16 writes | 203 | 10.2 |
| Gathering, and the loop writes the primary itself | 200 | 13.4, and 1.5 less on threads |
| Gathering, with one small journal batch in flight; with four | 232; 223 | 11.3; 11.0 |

Fewer, larger frames were the obvious guess, and they were wrong: the prototype stays as cheap with four streams and four writes to a frame.

| Also | With | Without |
| --- | --- | --- |
| Sending and journaling only once the loop has nothing else ready; 8 KiB, MB/s | 216, 188, 197 | 263, 240, 207 |
| LZ4 never; always | 212, 176, 220; 235, 190, 221 | 230, 229, 237 |
| The loop writes the primary itself; 4 KiB, p50 in µs | 897, 750, 586 | 872, 774, 627 |
| LZ4 at acceleration 8; 256 KiB, MB/s | 415, 468, 430 | 420, 439, 433 |
| One link for large frames | 418, 422, 401 | The same |
| Threads write journal batches from 64 KiB | 576, 530, 560, 423, 510, at 0.4 s/GB more | 533, 400, 517, 542, 597 |
| Shipping in batches of 32 MiB; 8 KiB, s/GB | 20.0 and 22.5; once refresh was mended, 20.2 | 24.3 and 26.2; then 17.1 and 18.8 |
| Keeping freed memory for 10 s; a steady 200 MB/s, s/GB | 30.0 | 31.7, in one pair. It can cost a node [280 MB](tail-latency.md) |
| libgcrypt's AES-GCM; µs for 16 KiB | 3.6 | 3.6 |

These were reasoned about, and not built:

| | Would save | Why not |
| --- | --- | --- |
| A TLS record layer of our own | About 0.4 s/GB at 256 KiB, and 0.8 at 8 KiB | It is cryptography to get wrong. These kernels have no TLS of their own |
| The follower answers the splitter | 50 to 90 µs of a lone write, and a quarter at 256 KiB in the prototype | A host would know of a commit before its leader, and need a link to every copy |
| Effort 1 stores the splitter's LZ4 blocks as they are | Most of shipping, and so perhaps the goals for CPU | It would deduplicate nothing, and only a benchmark would choose it |

## At the default effort

A steady 200 MB/s on 8 cores took 29.9 s/GB, beside 30.6 at 77ab696. Its writes come one at a time to each volume, so each pays for its own
wake-ups: the nodes' loops take 7.9 and the splitters 6.7. Reduction takes 10.4, of which 3.9 is the first touch of memory in a run of 15 s, and
2.1 is zstd. etcd takes 2.8, partly for the benchmark's own questions about lag.

600 MB/s for 30 s on 32 cores took 27.8, 26.5 and 26.8 at 4394efc: 17 in the nodes, 8 in the splitters and 1.8 in etcd. The goal is 20.

## Where it ended

In turn on a quiet machine of 32 cores, optimised. The 4 KiB job is [above](#polling).

| | 77ab696 | 84b5221 | QEMU |
| --- | --- | --- | --- |
| 8 KiB, MB/s | 266, 320, 268 | 248, 251, 245 | 98, 105, 107 |
| Its CPU, s/GB | 23.1, 17.8, 20.8 | 17.0, 16.5, 16.9 | 73, 73, 86 |
| 256 KiB, MB/s | 527, 578, 540 | 518, 513, 555 | 426, 399, 445 |
| Its CPU, s/GB | 9.0, 8.8, 9.0 | 8.7, 9.0, 8.1 | 6.9, 7.4, 6.7 |

So small writes take a fifth less CPU and carry a tenth less, both mostly for the polling, and large ones are level. About 1 s/GB of that fall is the benchmark's shorter wait. **No goal is met.** What is left is
spread evenly over wake-ups, system calls and cold code in three processes, and we know of no single change that is worth more than a tenth.

`baseline` took turns with 67304e9 in the runs that `docs/performance.md` gives at `6edc5e47`. It waits for its groups in turn, which adds to its CPU at 8 KiB.

| `baseline` | MB/s | p50, ms | p99, ms | CPU, s/GB |
| --- | --- | --- | --- | --- |
| 8 KiB | 123, 142, 126 | 3.9, 3.3, 3.8 | 19, 17, 17 | 32, 27, 31 |
| 256 KiB | 298, 308, 309 | 6.5, 6.2, 6.4 | 14, 14, 13 | 12, 12, 12 |
| 4 KiB | 4.6, 4.7, 4.1 | 0.86, 0.85, 0.94 | 1.4, 1.3, 1.7 | 209, 208, 229 |
