# The splitter as a one-way pipeline

## The problem

The splitter's loop did nearly everything: it read requests, wrote those of up to 192 KiB to the primary, made cached reads, and sent every reply.

- A primary that stalled for 5 s held up another group's reads for 4.3 s.
- A client that stopped reading kept the shared buffers, and other groups' large requests hung.
- On 8 cores, 8 KiB reads reached 49 to 68% of nbdkit's rate, since one loop served four volumes.
- A prototype lost a tenth of its 8 KiB writes without a second thread for the primary and the replies: 497 MB/s against 552.

## What was built

[The thread that finishes a request sends its reply](../docs/design/splitter.md#the-nbd-server). The alternative was a loop for each volume. That was measured earlier, as a splitter for
each volume, and [gave little](write-path.md); it would also share no connections, and leave a stalled disk holding its own loop's heartbeats.

On 32 cores, 8 KiB reads went from about 950 MB/s, level with nbdkit, to [about 2,150](figures/write-path.md#reads-through-the-splitter). Reads of 256 KiB gained little, and cost
half as much CPU again. The 8-core machine on which the old design missed was not measured again: there nbdkit reached 2,320 to 3,089 MB/s, about twice its rate on eight of the 32.

## Clients that stop reading

| Design | Result |
| --- | --- |
| A reserve for each export, and one shared pool, first come first served (0.1.0) | One stopped reader hung other groups' requests of 1 MiB |
| A client gets only a part of what is free (f082d2a) | One stopped reader is harmless. By its arithmetic, two with reads of 32 MiB, or twenty with small ones, still empty the pool |
| Disconnect it | Not built: a guest that is only paused would lose its disk |
| Drop the data of its unsent replies, and read it again later (kept) | Three readers of 32 MiB, or 24 of 1 MiB, hold nothing, and get the right bytes when they go on |

Reading again is allowed since an unanswered read may show any write that overlaps it in time. Writes have no such way out. They must be kept until they are saved, and
splitting a large one would let a moment hold half of it. So ten stalled writers can still keep other clients' large requests waiting.

## Stalled disks

Moving writes off the loop only moved the limit, to the pool's 64 threads: each volume on a stalled disk keeps one. A thread for each volume would be a thousand threads on a large
host, all the time. The pool instead grows once no job has begun for 0.2 s. The test freezes a file system under 80 busy volumes.

## Memory

The bound on requests was taken for a bound on the process. It was not: the new data plane kept an encrypted copy of each frame in a buffer that grew by doubling, and the allocator
kept the smaller buffers for a while. Peak resident memory, against a goal of 128 MB:

| Load | At first | Writes count twice, and huge ones are encrypted as they leave | Links also hold frames back once 2 MiB is unsent |
| --- | --- | --- | --- |
| Nine clients write 5 to 32 MiB each | 170 MB | Under 128 | Under 128 |
| 32 volumes write 1 MiB at depth 8 while the nodes are paused | | 106 and 130 | 98 |
| The same with 128 KiB, and with 4 MiB | | | 93, 119 |

The process takes 30 MB before any request. At 4 MiB, each of four workers also keeps 8 MiB for compressing.
