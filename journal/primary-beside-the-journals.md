# Writing the primary and the journals at the same time

**This is a trial, and the product does not do it.** The code, its tests and its model are in `a392d3fa`, and the next commit removes them. They were measured on a slightly older base. Varve still writes the journals first.

## The problem

A commit waits for the journals' sync, and then for the primary's. [By the stages](commit-roofline.md), doing both at once would take it from 851 µs to 624, which is 36% more commits.
But a crash may then leave the primary ahead of the log, in ranges that the log never heard of.

## The design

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

## What it gains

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

## What it costs

No acknowledged write is lost, and a crash opens no gap. But in a listed region a start cannot tell an early write from any other difference:

- After a power cut, another program's write there is followed with no gap, and no moment is pinned. So is a write that the primary has lost. Earlier points stay as they were.
- If the nodes lost power too, and every copy lost a saved write there, the recheck no longer finds it. Those moments stay unproven, where they became a gap.
- A fenced splitter's refused write may be on its primary.
- While the log is stalled, a read of a range with a waiting write stalls too.

Three tests failed with it, and were left as they are. `Fencing.ALiveSplitterIsKeptAndASilentOneIsFenced` shows the third cost.
`Restart.AfterAPowerCutThePrimaryHasEverySavedWriteAndLittleIsRead` and `Blackout.WithEveryDiskIntactIsNoGapAndServingWaitsForNoComparison` limit what a start reads, and their 2 MiB volume is one region.

## How it was checked

The Spin model has two blocks, four writes and two crashes: 2.2 million states, and no error. Each of seven planted bugs fails it:
an answer before the log, or before the primary; a range that is not noted; a note used before it is saved; a range dropped while it is written; a read of what is not saved; and following only what the log lists.

The simulator passes 300 seeds. Before the exact ranges were added, it caught three bugs that were planted in the code, and so did the new unit tests: an answer before the log (seed 32), a range that is not noted (54), and regions that are not followed (109).
The system tests of the NBD server and the durable primary pass. No real host's power was cut during early writes, TSan was not run, and nor was pgbench.

## Wrong guesses

- At first a start under slight doubt left the regions to the recheck, to keep the trace of a lost write. The recheck then took an early write for a lost one, and refused moments that had been points (seeds 13 and 25).
- Regions were thought to be enough after a kill too. But an image that `dd` put on a small device was then followed with no gap and no way back. Three system tests showed it, and the file of exact ranges mends it.
- The first test of a crash passed without any following. The simulated network delivered the dead splitter's write once it healed. Only the planted bug showed that.

## The verdict

Not as the default. It does not reach 0.6 of an unprotected disk, does nothing for scattered commits, and gives up evidence in just the blocks that a database cares about most.
It is worth timing again with the primary on a disk of its own and a real network, and with pgbench.
