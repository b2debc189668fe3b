# The data plane: the details

These go with [the design page](../../docs/design/write-path.md), which explains the rest.

## The exchange

A *channel* is one attempt to send such a series to one node. A refusal, a broken link or a long silence ends it. The sender then opens another, and resends all that was not answered.
Late answers to the old channel are ignored.

All channels from one process to one node share a *path* (`protocol/paths.h`). It has one link for small frames and answers, and up to four for large frames. So a database's 4 KiB write
passes another volume's 1 MiB, and the receiver puts each volume's records back in order (`node/log/resequencer.h`).

| Threshold | Value |
| --- | --- |
| A frame is compressed with LZ4, and expanded again as a check | From 16 KiB to 4 MiB |
| It goes on a link for large frames | From 48 KiB, with one such link for each 50 MB/s |
| A worker thread, not the loop, compresses, encrypts and sends it | From 128 KiB |
| A sender runs ahead of the answers | 4 MiB for each volume, and 2 MiB for each follower |
| A silent channel is given up | After 8 s by a splitter, and 5 s by a leader |

## The journal

- Appends are written in [batches](../../docs/format/journal.md), with `O_DIRECT` and `O_DSYNC`. Those under 256 KiB go through io_uring, and larger ones through threads, so that no loop makes a long copy.
  Threads and `fdatasync` are also the fallbacks.
- Appends under 72 KiB go before other groups' larger ones. The disk is given only about 1.5 MiB of the larger ones at a time (`node/journal/entry_queue.h`).
- Compressed payloads stay compressed. The leader expands them for readers, and checks the host's own checksum.
- While writes are light, the next segment file is filled with zeros in advance, so that its syncs touch no metadata.

## Polling

Polling begins after eight flushes or FUA writes, each within 5 ms of the last, and lasts for 1.5 ms after each write. A flag in the frames tells the nodes to poll too.

It uses only spare cores: a quarter of the process's cores, and at least two, must have been idle in the last 100 ms, with no CPU quota below those cores.
The loop offers its core at each turn. If another thread keeps it for over 0.3 ms, the loop does not poll for twenty times as long.

## Background work

Reduction, collection and restores compute in the scheduler's idle class, and offer their core at least every 2 ms. That class starves on a crowded machine, so a job that gets no time for 20 ms
goes on at niceness 10 instead (`base/runtime/spare_time.h`).

The kernel may not give a core up in the midst of a page fault. So while a node's loop is busy for half of the time, or two thirds on two cores, its background threads keep off the loop's core (`base/runtime/loop_core.h`).
The loop itself is bound to no core, so several nodes can share a machine.

Reduction uses the memory of the last batches again: it keeps up to 256 MiB of its cache's empty slabs. With 12 GiB of memory or more, a node also keeps what it frees for 10 s, and otherwise for 1.5 s.

A disk makes appends wait for the reads that it already has. So the journal's reads in flight are limited to 256 KiB, plus as many bytes as are being appended (`node/journal/read_pace.h`).
That shares a busy disk evenly, and shipping keeps up. Caches are written 256 KiB at a time, for at most half of the time (`base/io/paced_disk.h`).
