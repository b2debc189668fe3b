# Rare cases of the NBD server

The full rules behind [the design page](../../docs/design/splitter.md#the-nbd-server), as they stand in release 0.6.0. That page defines the words.

## When something stops

| What stops | What it ties up | What keeps the other volumes going |
| --- | --- | --- |
| A primary | The threads that are calling it, and its clients' buffers | Once all 64 threads have been stuck for 0.2 s, more are started. If a limit of tasks or memory refuses one, jobs wait for those that exist |
| A client that does not read its replies | Its buffers, for 0.2 s | Those buffers are then freed, and the data is read again when the client is ready. None of its requests begins meanwhile |
| Whoever reads standard error | One thread, and 4 MiB of lines | Later lines are dropped, and counted |
| A group's log | Its clients' buffers | Its clients may hold only [a part of the pool](../../docs/design/splitter.md#the-nbd-server) |

## Clients that have gone

| Connection | The proof | When it is needed |
| --- | --- | --- |
| Unix socket | `poll` shows no hang-up | Each time |
| TCP | The hang-up may queue behind the unread bytes. So the server sends the first byte of the change's reply early, and waits until it is acknowledged. A closed socket answers with a reset. If another client connects meanwhile, the next byte is sent, up to four | After a newer client has connected |

A new client's first request waits for the requests in progress of clients that have hung up. Over TCP it also waits for the changes of any that has not
given that proof since. If it hangs up meanwhile, and another follows it, it is dropped. Over TCP a waiting request gets one byte of its reply when 4, 32 and 128 clients have followed it, which a closed socket answers with a reset.
A client that has only stopped sending is kept.

## Memory

Requests in progress share a pool of 65 MiB (`budget.cc`). A write of up to 4 MiB counts twice, for its encrypted copy.

| A client has | Its next request gets a buffer |
| --- | --- |
| No request in progress | If it fits in the pool, or if it is small (up to 64 KiB), or if its export has no other of middling size (a write of up to 4 MiB), or if its group has no other that is larger |
| Requests in progress | If the client then holds at most a third of what stays free. Otherwise the request waits |

For example, one client of a stalled group stops at 16 MiB, since 49 MiB are then free. It holds more only if one request is larger. Four such clients hold 44 MiB.
However many fill the pool, the other volumes go on, one request at a time. That takes at most 8 MiB more for each volume and 32 MiB for each group.
A larger request that has waited a second for its client or its disk counts only against its own volume, so each such volume may take 32 MiB more.

## Who does what

The loop reads each request (`transmission.cc`), and appends a write to the log. Worker threads do the disk I/O. The thread that finishes a request also sends its reply, which saves a trip back through the loop.

Saved writes go to the primary in [batches](../../docs/design/splitter.md#writing-the-primary), with one worker for each. A busy client's reads get one worker if they are small and cached, two if they are large, and up to 16 while the disk is slow (`read_queue.cc`).

Flushes, FUA writes, zeroing and block status are tasks on the loop, which give their system calls to workers. If such a task is cancelled, the worker finishes the call alone, since it may be stuck on the disk.
