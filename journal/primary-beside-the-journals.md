# Writing the primary and the journals at the same time

## The problem

A commit waited for the journals' sync, and then for the primary's. An unprotected disk syncs once, so with slow syncs Varve could never pass half of its rate. [By the stages](commit-roofline.md), syncs are three quarters of a commit.
But if both run at once, a crash may leave the primary ahead of the log, in ranges that the log never heard of.

[A first trial](#the-first-trial) was removed again. [Write intents](write-intents.md) came later, and are the list of ranges that it lacked. [The manual](../docs/design/splitter.md#early-writes) has the design as it is now.

## What it gains

The change alone, beside `86521199`, three times in turn on an idle machine of 32 cores. Each lab had 16 of them, and the two kinds of disk ran at the same time. *Own disks* are files in memory with 100 µs for each sync, so they are a model.
Journals were fresh, and each figure is one turn of 2 s, or 4 s for pgbench. Varve's volumes were restored and compared. The machine's host was busy in the first pair.

    /usr/bin/python3 -m bench.floor --subjects qemu-nbd --warm-up 0 --rounds 1 --seconds 2 --jobs commit8k-log commit8k commit8k-eight pgbench-eight [--one-disk]

| A second | Disks | Two syncs | Early | Medians | Beside qemu-nbd: two syncs | Early | Goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Sequential commits | Own | 1,214; 1,449; 1,481 | 1,619; 1,822; 2,228 | +26% | 0.40; 0.38; 0.40 | 0.41; 0.52; 0.55 | 0.9: **missed** |
| | One, real | 516; 999; 1,032 | 878; 1,347; 1,674 | +35% | 0.22; 0.41; 0.47 | 0.34; 0.60; 0.67 | |
| Scattered commits | Own | 982; 1,465; 1,415 | 1,980; 1,766; 1,982 | +40% | 0.25; 0.38; 0.37 | 0.49; 0.45; 0.53 | 0.7: **missed** |
| | One, real | 1,085; 1,008; 910 | 1,343; 1,054; 1,268 | +26% | 0.43; 0.42; 0.37 | 0.54; 0.44; 0.54 | |
| The same, eight writers | Own | 7,499; 7,773; 7,287 | 9,049; 8,090; 8,104 | +8% | 1.9; 1.9; 1.8 | 2.0; 1.9; 2.0 | |
| | One, real | 5,293; 4,837; 4,393 | 5,597; 5,059; 4,603 | None shown | 0.77; 0.64; 0.59 | 0.69; 0.65; 0.70 | 0.85: **missed** |
| pgbench, eight clients | Own | 1,760; 1,640; 1,711 | 1,837; 1,909; 1,825 | +7% | 1.01; 0.71; 0.76 | 0.80; 0.82; 0.80 | 0.9: **missed** |
| | One, real | 1,199; 1,179; 1,135 | 1,570; 1,402; 1,488 | +26% | 0.60; 0.55; 0.59 | 0.79; 0.70; 0.72 | |

On own disks qemu-nbd makes hardly more commits for eight writers than for one, so that row's shares say nothing of Varve.

**The roofline is now the log's round trip.** On own disks a sequential write's median fell from 610 to 684 µs to 383 to 477, which is about the primary's write and sync. qemu-nbd's whole commit takes about 260 µs there.
By [the earlier stages](write-path-floor.md), what is left is one sync and four legs of the network, with their threads' wake-ups. The stages were not timed again. No order of syncs removes those, so 0.9 needs syncs that are slow beside the hops, or fewer hops.

We expected scattered commits to gain half as much as sequential ones, since they wait for an intent first. They gained as much on own disks. Presumably an intent and the primary together take no longer than the log's round trip there.
So the hot ranges should matter only with slower syncs, and their gain was not measured apart.

Not built: one sync of intents for all of a host's volumes. Not timed: the cost of a start, which after a crash amid commits sends the hot ranges again.

## What one sync cannot tell

The old order was evidence. A write on the primary had been saved, so if the log lacked it, every journal had dropped it, and a gap was due. Now take two runs:

1. The whole site loses power after the primary's sync, and before the journals'. No disk lies, and the write was never answered.
2. All three syncs return, the write is answered, the site loses power, and both journals turn out to have lied.

Every disk is the same after both. Only something that is synced after the journals could part them, and that is the second sync. So no note of "what was never answered" can exist.

| What to say of the host's downtime | Verdict |
| --- | --- |
| A gap, as before | An honest power cut would open one, whenever the primary won the race |
| Exact | Wrong in the second run. It would widen [a known wrong answer](bugs/lost-write-hides-in-a-followed-range.md#what-is-left) |
| Unproven until the recheck ends, as for a lost checksum | That takes hours of sound moments, in which the application runs again |
| Date the step back to the crash, so that the downtime has the write | Right in both runs. But a time would no longer name a prefix of the log, for every reader and for retention. Not built |
| **Unproven until the start, and go early only where that is so anyway** | Built |

After any reboot, the downtime of a `gap` group's host is [unproven](bugs/reverted-hosts-bypass-is-served.md#fix), and so is that of a `slow` group's only host, from 2 s after its last report. So the price is those 2 s, whose bytes are those of the last exact point.
A `slow` group of several hosts would lose exact moments for the whole downtime, and keeps two syncs. If only processes were killed, the tally has every answer, and nothing is doubted.

## A fenced splitter

| How to keep its write off a successor's disk | Verdict |
| --- | --- |
| A lease, which the successor waits out | A virtual machine that is paused with its clocks wakes inside its lease. And `volume move` waits for nobody |
| Undo the write once it is refused | It needs a read before each write, and the undoing could land on the successor's data too |
| Ask whether a device is shared | Nothing tells. Cloud disks that several machines attach look like local NVMe |
| **Only a file on a local file system** | Built. Its lock keeps every successor away until this process and its finisher have ended |

**So a block device gains nothing.** A persistent reservation could let the disk itself do the fencing, and is the next thing to try.
A refused write may stay on the fenced splitter's own file, as a failed write may on any disk. Its range is dirty there. The rule for steady commits is a lease as well, so a splitter that wakes from a pause writes nothing early.

## The other readers

| Who | What an early write changes |
| --- | --- |
| A client's read | It asks after reading, and waits if it overlaps. A check before would race with the write |
| A start | It follows the listed ranges after every crash, and no longer only under doubt. It excuses known pages there, and cannot take a later time of the file for another program's |
| The next session's intents | They replace the lists. If the ranges became dirty instead of being followed, the note is saved first |
| Copies and comparisons | Nothing. They already leave out every change that has not ended |
| A recheck, a fill, the check of `--from` | No write is early while they run |
| Going alone, a bypass | The batch is on the primary already, so it is its answer that waits for the dirty map. It gets no tally, which would claim a saved write |
| A new attachment | The batch is appended again, and listed as early again |
| The finisher | It may complete an early write. The next start waits for it, and then follows |
| A rollback, a resize, a trim | Never early |
| A replacement, an upgrade | They wait until every write has ended. Lists of 0.5.0 have no early ranges |

A start cannot tell another program's change inside a listed range. So hot ranges are small, go within 0.4 s, and exist only while an application commits.
The first trial narrowed that after a kill, with an unsynced file of exact ranges. Here that write would be one more way for a hung state directory to hold a commit up. It is not built, and the limit is in the manual.

## How it is checked

`models/primary.pml` has the lists in their two slots, any choice of hot ranges, and reads. With two writes and two crashes it has 11.5 million states, and no error. Three writes were too many to search.
Six planted bugs fail it: an answer before the log, a write that is only partly in a hot range, a hot range that is used before its sync, a list that drops a write under way, a start that follows only the log's ranges, and a read of what is not saved.

The simulator's seeds from 1,000,000 on commit as databases do, so the earlier seeds keep their workloads. No judge got a new excuse. The `EarlyWrite` tests catch each of five bugs that were planted in the code.

At first 400 such seeds passed, and proved less than it seemed: a planted early answer failed the fifth, but an unlisted hot range went unnoticed for minutes. The simulated network delivers a dead host's last write once it heals, as the first trial had found too. So these seeds have a fault that loses it.
With that fault 200 seeds pass. An early answer fails seed 1,000,004, an unlisted hot range 1,000,017, and a start that leaves early writes unfollowed 1,000,003.

`test_a_power_cut_amid_commits_takes_none_and_opens_no_gap` cuts a real ext4's power, and the tests of PostgreSQL and SQLite pass. Neither asserts that a write was early, since that depends on the machine's speed. The load of `lab/promises` sends no flushes, so it has few early writes or none.

## The first trial

Its code, tests and model are in `a392d3fa`, and the next commit removes them. It listed coarse regions in the note. By the stages it could have taken a commit from 851 µs to 624.

### Its design

| Question | Answer |
| --- | --- |
| Which writes go *early* | Those of up to 128 KiB, with at most 16 queued, in a region that the saved note lists. The others go to the log first, so no write waits for the note, as it would in DRBD |
| Which regions | Up to six of 4 MiB. Every 200 ms, one with at least eight writes and an eighth of all is added, with the one after it. One that has not been busy for 500 ms goes, once its early writes are saved |
| When a write is answered | Once the log and the primary both have it durably, in the log's order |
| Reads | One that overlaps an unsaved write waits, after it has read. A check before reading would race with the write |
| After a power cut | History follows the primary in every listed region, as one step |
| After a kill | An unsynced file, written before each early batch, has the exact ranges. Only those are followed |

The regions could have been kept in the log's state, where no snapshot of the state directory could take them back. That changes the log's format, and was not built.

It adds about 440 lines to the splitter, a field to the note, and a file to the state directory.

### What it gained

Commits of 8 KiB a second. Labs ran side by side on 12 cores, with the primary and the journals on one disk that other work used too. They took turns of 2 s, and each was restored and compared.
These builds did not yet have the file of exact ranges, which adds a cached write to each batch.

| | The log first | Early in busy regions | Early everywhere: all 256 MiB listed |
| --- | --- | --- | --- |
| One writer, sequential as in a database's log. qemu-nbd: 1,936; 1,819; 1,776 | 855; 640; 717 | 1,131; 822; 923 | 788; 929; 891 |
| Eight writers within 12 MiB | 3,299; 4,627; 4,952 | 4,609; 5,392; 5,813 | |
| One writer, scattered (`commit8k`) | 707; 659; 771 | 587; 895; 621 | 803; 984; 917 |
| Eight writers, scattered (`commit8k-eight`) | 4,865; 4,318 | | 5,052; 5,795 |

So by the medians a lone writer in a busy region gains 29%, from 0.39 of an unprotected disk to 0.51, and eight gain 17%. Scattered writes gain nothing unless everything is listed.
The last build was timed only on three cores of a machine at a load of 160: 423 to 469 a second, against 258 to 279, in four turns each. Waits for a core count most there.

From a kill until the next write is answered, three times each on that loaded machine:

| | Seconds | Sent again |
| --- | --- | --- |
| The log first | 0.12 to 0.14 | Nothing |
| Exact ranges | 0.08 to 0.09 | Nothing |
| Two regions, as after a power cut | 0.20 to 0.33 | 8 MB |
| The whole volume | 1.2 to 1.5 | 268 MB. It grows with the volume, so this is no design for a real one |

### What it cost

No acknowledged write is lost, and a crash opens no gap. But in a listed region a start cannot tell an early write from any other difference:

- After a power cut, another program's write there is followed with no gap, and no moment is pinned. So is a write that the primary has lost. Earlier points stay as they were.
- If the nodes lost power too, and every copy lost a saved write there, the recheck no longer finds it. Those moments stay unproven, where they became a gap.
- A fenced splitter's refused write may be on its primary.
- While the log is stalled, a read of a range with a waiting write stalls too.

Three tests failed with it, and were left as they are. `Fencing.ALiveSplitterIsKeptAndASilentOneIsFenced` shows the third cost.
`Restart.AfterAPowerCutThePrimaryHasEverySavedWriteAndLittleIsRead` and `Blackout.WithEveryDiskIntactIsNoGapAndServingWaitsForNoComparison` limit what a start reads, and their 2 MiB volume is one region.

### How it was checked

The Spin model has two blocks, four writes and two crashes: 2.2 million states, and no error. Each of seven planted bugs fails it:
an answer before the log, or before the primary; a range that is not noted; a note used before it is saved; a range dropped while it is written; a read of what is not saved; and following only what the log lists.

The simulator passes 300 seeds. Before the exact ranges were added, it caught three bugs that were planted in the code, and so did the new unit tests: an answer before the log (seed 32), a range that is not noted (54), and regions that are not followed (109).
The system tests of the NBD server and the durable primary pass. No real host's power was cut during early writes, TSan was not run, and nor was pgbench.

### Wrong guesses

- At first a start under slight doubt left the regions to the recheck, to keep the trace of a lost write. The recheck then took an early write for a lost one, and refused moments that had been points (seeds 13 and 25).
- Regions were thought to be enough after a kill too. But an image that `dd` put on a small device was then followed with no gap and no way back. Three system tests showed it, and the file of exact ranges mends it.
- The first test of a crash passed without any following. The simulated network delivered the dead splitter's write once it healed. Only the planted bug showed that.

### Its verdict

Not as the default. It does not reach 0.6 of an unprotected disk, does nothing for scattered commits, and gives up evidence in just the blocks that a database cares about most.
It is worth timing again with the primary on a disk of its own and a real network, and with pgbench.
