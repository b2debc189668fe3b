# A start never writes a primary

## The problem

A splitter acknowledged a write from the primary's page cache. A power cut could take it from there, so the next start [rolled it forward](rolling-forward.md) from the log.
But a primary that lacks saved writes looks the same as one that someone has put back with `dd` or `restore --onto`. The start had to guess, and if it guessed a power cut it overwrote the disk.

Each case that a model tester found added a clue: marks on files and devices, the kernel's count of sectors less the splitter's own, the splitter's own versions of pages, a search of history for foreign bytes.
Seven known issues were left, and each was a history that those clues could not tell from a power cut. An older image holds true old versions, so no checksum can.

## The rule

A write is durable on the primary before it is acknowledged. Then nothing needs putting back, and a start only reads. What is left to decide is whether history must follow the primary silently or inside a gap, and a wrong answer to that costs time.

## Where a crash may leave a difference

Only where a write was in the log and not yet acknowledged. The start needs those ranges.

| Option | |
| --- | --- |
| Ask history what changed since the last checkpoint | It needs the store once those writes are shipped. Thinned history gives more than changed, and 10 s of acknowledged writes would be followed silently |
| Read them from the journals | They must then keep shipped records for hosts, as they did for 15 minutes, and a later start needs the store again |
| A log of intents in the state directory | It must be synced before each write to outlast a power cut, which is a third sync in a row |
| **A list in the log's state** | Built. Every record is there already. A `checked` record drops the acknowledged ones, every 256 writes, 8 MiB or look. It stays under 600 entries at depth 32, and is empty when the volume is idle |

Answers go out in the log's order, though batches end in any. So one write id says what is acknowledged, and the tally and the report each need only that.
Writing the primary and the journals at the same time would need the ranges to be known before the log has them. `follow_primary` takes any list of ranges, so that changes only where the list comes from.

## One step

Ranges that are sent one by one give moments that the disk never held. One record with many ranges would have changed every reader of the log. A refused stretch around them would have been a gap by another name.
So a `step` record makes the leader wait for all of them, and append them in one turn, a nanosecond apart.

That was not enough. A position could name a place inside a step, a failover could keep half of one, and over 32 MiB took several. Sending the newest write first only made such points less wrong.
So the refused stretch came after all, as the one rule: the log's state counts a step's changes, and no moment between the first and the last is a point. Appending them together now only keeps that stretch to nanoseconds.
It shares the list of rollbacks, so readers, retention and bookmarks needed no change. The price: if a host dies again inside a step that came in parts, its group has no new point until it starts or its volume is retired.
The tests are `Crash.NoPointIsInsideAStepOfAnySize` and `Crash.AStepThatIsCutShortHasNoPointUntilItIsWhole`.

## The tally is never skipped

A tally that had taken over 1 ms was skipped for 200 times as long, and on a busy host being descheduled is enough for that. While a flush synced the tally, that was harmless. Once flushes were free, a kill could leave a flushed write looking unanswered, and history followed another program's bytes there with no gap.
The skipping is gone (`FilePrimary.TheTallyPrecedesEveryAnswerHoweverSlowItHasBeen`). It costs no sync: one `pwrite` to a cached page for each round of answers, as on an idle host. A state directory whose file system stalls that write now holds answers up each time. That was not timed.
A shared mapping would spare the update of the file's times, but a kill can tear a copy into it, and a failing disk raises SIGBUS.

After a power cut, or if the state directory takes no writes, the last 100 ms or so of answers are still unknown. Take a write that was answered, and whose old bytes another program put back, and one that never reached the disk. The log, the primary and the state directory are the same in both. Only a third sync before each answer or flush would part them.

## How the primary is written

| Option | |
| --- | --- |
| The page cache, and a sync for each batch in turn | Tried before this: 8 KiB at depth 32 fell from about 18,000 writes a second to about 9,000 |
| io_uring on the loop | Not built. Its writes can outlive a killed process, and would land under the next start's reading. The tally's write would block the loop. Containers often forbid it |
| **Direct writes through `io_submit` from a thread, one `fdatasync` a batch, four batches at a time** | Built. A process cannot end before these have. The thread that syncs also answers |

Anything that is not whole blocks is made alone: in a file through the page cache, and on a device [around it](bugs/reader-beside-a-device-undoes-writes.md). `O_DIRECT` is turned on and off on the one locked descriptor, since closing a second one that can write looks like another program to the next splitter.
A block device's cache is dropped when a direct write is submitted, and not when an asynchronous one ends. So devices are now read directly, and a reread no longer comes from the host's cache. Files are read as before.

## What it costs

`-m bench.peers --subjects varve --effort auto --rounds 1 --jobs JOB`, with release builds of `6edc5e47` and `50352ee5`. The machine had 32 cores and one ext4 disk, and ran nothing else.
A job runs for 4 s on a fresh lab, and every result restored exactly. The columns are in the order of running. A third round was planned, and time ran out.

**The machine's host was busy in spells**, the worst of them apparently from the end of the second column into the third. The wait is known only for a whole column.

| | Old | New | Old | New |
| --- | --- | --- | --- | --- |
| Seconds that the CPUs waited for the host | 0.4 | 202 | 124 | 14 |
| `commit8k`: 8 KiB and a flush, writes a second | 862 | 917 | 208 | 779 |
| `commit8k-eight`: the same, eight writers | 4,424 | 4,703 | 637 | 1,768 |
| `rand4k`: 4 KiB, one at a time | 1,426 | 1,067 | 239 | 645 |
| `deep8k`: 8 KiB at depth 32 | 17,421 | 13,159 | 17,543 | 12,633 |
| `seq256k`: 256 KiB at depth 8 | 2,426 | 696 | 898 | 1,090 |
| `zipf8k`: 8 KiB skewed, four volumes at depth 16 | 32,473 | 19,565 | 25,117 | 22,407 |
| `read8k`, MB/s | 2,190 | 238 | 1,284 | Not run |
| `read256k`, MB/s | 3,672 | 999 | 3,193 | Not run |

Only one result repeated: deep small writes keep about three quarters, where the simple way kept half. They took 28 to 30 CPU s/GB on both sides.
By the best run of each, a commit costs what it did, a lone write without a flush keeps three quarters, and skewed writes keep seven tenths.
These runs left large writes and reads unsettled, since the old code itself varied sevenfold in one job, so [they were run again](#large-writes-and-reads-again).
The figures include the cost of [hashing each record](hash-chain.md), which was not timed apart.

The first table here was timed at a load of 110 to 220, with the new code at `-O1`. Its rates were mostly about a third of the best ones above. It had deep writes keeping four fifths, lone ones half, and large ones all.

The gains of direct I/O and of several batches were not measured apart, and four batches is a guess.

### Large writes and reads, again

The same command on a fresh machine of the same kind, with `6edc5e47` and `bbe10573`. `commit8k-eight` used the new benchmark for both, through `VARVE_BIN`, and was left out of the second pair for time.
Every result restored exactly. The host was still busy at times, so the wait was taken for each job, with its setting up, as steal time in `/proc/stat`. Runs that waited over 1 s are in italics.

| Job | Pair | Old: MB/s | p50, p99, ms | CPU s/GB | Wait, s | New: MB/s | p50, p99, ms | CPU s/GB | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `seq256k` | 1 | 573 | 3.3, 7.0 | 14.1 | 0.03 | 490 | 4.1, 7.0 | 13.5 | 0.05 |
| | 2 | *384* | 5.0, 11 | 17.7 | 5.9 | 485 | 4.1, 7.4 | 13.1 | 0.43 |
| | 3 | *230* | 8.6, 20 | 22.5 | 19 | 435 | 4.7, 7.8 | 14.1 | 0.22 |
| `read8k` | 1 | 2,419 | 0.19, 0.54 | 1.5 | 0.05 | 2,186 | 0.22, 0.59 | 1.6 | 0.09 |
| | 2 | *1,509* | 0.28, 1.2 | 2.1 | 5.7 | *747* | 0.54, 2.8 | 2.8 | 39 |
| | 3 | *2,488* | 0.19, 0.54 | 1.4 | 1.1 | 2,303 | 0.20, 0.56 | 1.5 | 0.17 |
| `read256k` | 1 | 2,902 | 0.71, 1.2 | 0.7 | 0.05 | 3,751 | 0.52, 1.0 | 0.6 | 0.04 |
| | 2 | 2,897 | 0.73, 1.1 | 0.8 | 0.40 | *1,977* | 0.84, 3.8 | 0.9 | 18 |
| | 3 | 3,027 | 0.68, 1.0 | 0.7 | 0.12 | 3,675 | 0.54, 0.94 | 0.6 | 0.08 |
| `commit8k-eight` | 1 | 35.2 | 1.1, 1.8 | 70 | 0.03 | *35.1* | 1.5, 5.1 | 76 | 2.0 |
| | 3 | 31.8 | 1.2, 2.0 | 74 | 0.10 | 38.3 | 1.5, 2.5 | 62 | 0.09 |

- **Large writes keep about four fifths:** 76 to 85% of the old code's one quiet run, at the same CPU for each byte. Beside its quiet run in the first table, 636 MB/s, they keep 68 to 77%. The medians favour the new code, but only because the host was busy in two of the old code's runs.
- **Cached reads of a file did not collapse.** The slow runs here are those that waited for the host, so that very likely explains the first table too. Small reads were 5 to 12% below the old code's two best runs, and large ones a quarter above. The old code's quiet runs in the first table, 2,190 and 3,672, match the new code's here, so neither difference is established.
- **Eight committing writers lose no throughput.** Their writes take longer, presumably because the sync has moved from the flush, which fio times apart, into the write.

**Why large writes lose is inferred from the code, and not measured.** The old code answered after a copy into the page cache, and this job never flushes. Now a write waits for the journals, then for a direct write, then for `fdatasync`, all on one disk.
At a fixed depth, 0.8 to 1.4 ms more for each write is the whole loss. The unchanged CPU points to waiting, and not to the aligned copy or the hash. Going 2 MiB at a time cannot be the cause, as the job never has more than that in flight.

Direct writes emptying the cache was a wrong guess for the slow reads. The read jobs write nothing through the splitter, and both builds read the same from the disk in a whole job: 4,155 MiB in the first `read8k`, and 1,322 in every `read256k`.
But by the code, a read of what was just written now goes to the disk, as does every read of a block device. **No job times either.**

To try next, in order:

1. A job that reads back what it wrote, and reads with a block device as the primary. That is where a large loss could hide.
2. `seq256k` at depth 32, and with the primary on a disk of its own. If the loss goes, it is the wait, or the shared disk.
3. Time the direct write and the sync apart. If the sync is the greater, try `RWF_DSYNC`, which a disk with FUA can serve without a flush. Otherwise write the primary and the journals [at the same time](#where-a-crash-may-leave-a-difference).

## What was lost with the clues

Before a roll forward, the start compared every recently written page, which found some outside writes at once. Now only the known pages and the traces do, and the comparison that follows a busy crash finds the rest.
Until then those moments restore without the other program's bytes, and afterwards they are suspect.

A sector that a crash left unreadable under a write used to be mended by the roll forward. Now history cannot follow it, so a gap stays open until the application writes it.

## Wrong guesses

- The report carries one page of its write, so that a disk that lied is found even if the power cut took the tally. At first a later write to that page cleared it only if it entered the log after the report.
  One that entered before, and was acknowledged after, made a plain crash look like an outside write. Three unit tests showed it.
- A start that could not read one range sent the others and then opened a gap. A moment between the two held a mix that the disk never had (seed 1937 of the simulator). Such a step is now not sent.
- Only a user was thought to name a place inside a step. But the shipper ended a window wherever its budget did, and that became the store's `latest` (seed 3238: two of a step's three records). A window now holds a step whole or not at all.
  Another order of the records cannot help, since taking back the newer of two overlapping writes needs the older one's bytes.
- A write was copied whole to align it, which took a splitter from under 128 MB to 170 MB. It now goes 2 MiB at a time.
- After a failed sync the note got the range as dirty, which cost a gap. The log lists that write, so the next start follows it.
- The first planted early answer was for batches that end out of order. 100 seeds never cut the power in those microseconds.

## Size

| Lines, with headers | `6edc5e47` | Now |
| --- | --- | --- |
| Judging and mending a primary at a start: `replica`, `proof`, `last_look`, and what they call | 1,828 | 1,011 |
| The same with the write path, the tally and the file's I/O | 3,546 | 2,922 |

Gone are `foreign_bytes`, `own_count`, `own_pages`, `journal_reader`, `journal_tail`, `write_back`, `history/foreign_pages`, two requests to the nodes, and the journals' keeping of shipped records.

## Tests

`tests/unit/splitter/crash_test.cc`, `tests/system/test_durable_primary.py`, which cuts an ext4's power, and `models/primary.pml`. The simulator now requires every acknowledged write on the primary after any crash, and no edit during a start unless a rollback is owed.
It lost its excuses for unflushed writes, dropped writes and writes that were rolled over. It gained two allowances: an unacknowledged write may show in part, and a start that could not read the primary may open a gap (seed 210).

## A second model's check

[The last 100 ms of answers](#the-tally-is-never-skipped) are no limit of every design, since a third sync would know them. But the rule allows just this: those writes are not known to be acknowledged, and earlier moments keep them.
So the manual lists it as by design.
