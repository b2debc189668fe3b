# A full copy erased what a comparison would have found

A model that reviewed the code found it by reading. An outside write that left no trace marks points as suspect when a comparison finds it. A full copy that came first took it into history, and marked none.
Its case writes through a mapping, makes a bookmark, and then loses the host's state directory.

## Options

| | Why not, or why |
| --- | --- |
| Call all points since the last comparison suspect at every full copy | Each failback or new disk would put a warning on a week of sound points, with no reason for doubt |
| Compare before each full copy | After a restore or a loss the primary differs anyway, so a difference proves nothing |
| **Call them suspect if a comparison was pending for a cause** | Built first: an unproven start, changed metadata, or another program's open. A lost state directory forgets the cause |
| Tell the log of a pending cause | It passes the case, whose writer's open is seen, but not a write with no trace at all |
| **Compare before the copy of a disk that should equal its history** | Built. That is the volume's own disk, of the same size, with no note, and no sign of a restore or of a later write |

The comparison runs while the host writes, as the weekly one does. Its spans double from 64 MiB to 16 GiB, so an early difference ends it soon. If history makes no progress for 20 to 40 s, or fails, the copy goes ahead, and the points are suspect:
the gap must not wait for the store, and no evidence is no proof.

## Cost

After a lost state directory the primary is read twice, and the gap lasts longer by one unthrottled read. That was not measured. It also made [a restored device](restored-device-makes-history-suspect.md) mark sound points, until that was mended.
The note has one more field, and so has the lapse.

## What no evidence is left for

Every other copy is of bytes that are expected to differ: another disk, a restored one, writes that the log has lost, or the granules that a `gap` host wrote alone. Nothing says which bytes those were, so a difference cannot be laid at another program's door.
That is the same as when the application overwrites the bytes first.

## Tests

`Comparison.PrecedesTheCopyOfADiskThatHasLostItsStateDirectory`, `Comparison.ThatHistoryDoesNotAnswerHoldsNoCopyUpAndLeavesItsPointsSuspect` and `Proof.ACopyThatForestallsAComparisonLeavesItsPointsSuspect`.

## In 0.4.0

What is left is a limit. Take two runs. In one, another program writes some bytes without a trace, and the application then overwrites them. In the other, nobody does. Afterwards the primary, the kernel's records and the log are the same in both, so nothing can tell them apart.
Reading each range before it is overwritten would find some, at the price of a read and a checksum from history for every write. It would still miss a write that the other program undid, or made just after that read.
A copy is the same case: it is of bytes that are expected to differ, and nothing recorded what they should be. The moments in between have every write that went through the splitter, which is all that they promise.

## A second model's reading

The limit is accepted only for a write that is gone again before any design could have read it. The row stays open for the rest. Reading a range before it is overwritten would find nearly all of them, and is rejected for its price, which is a trade-off.

The row had also grown. After a lost state directory, 0.3.0 marked the earlier points as suspect if the disk differed. That start was now refused, and `--supersede` marked nothing, though the difference had been seen.

## One rule for full copies

A full copy makes the points since the last comparison suspect, unless all of the disk has just been found equal to a point. It no longer matters why the copy is made: consent, a change that was found, or writes that the cluster lost.
A change that was found used to mark only the time since the last look, though its copy took in older ones too.

This is the first option above. What has changed is that a failback now proves its disk with `--from`, and so marks nothing.

| Option | |
| --- | --- |
| Mark only if the superseding disk is the volume's former one | Without its state directory nothing says so. The log could keep each primary's identity, but a copy of the disk has the same outside write and another identity |
| Compare under `--supersede` too, and mark only on a difference | Consent is given because the disk differs, so the read would change nothing |
| **Mark at every full copy that no comparison preceded** | Built. It is one condition in `Protection::lapse`, with no new field or read |

The price is a warning on up to a week of points that are probably sound, after a fill's handover, a revert, or a loss of the cluster's. So the warning now says that a primary *may* have been changed.

The tests are `Lineage.AFullCopyThatNoComparisonPrecededLeavesThePointsSinceTheLastOneSuspect` and `test_superseding_after_a_lost_state_directory_leaves_a_warning_on_what_lacks_an_outside_write`.

## A writer that is seen

The case's writer was seen all along. The splitter knew that another program had the primary open for writing, and let a clean comparison clear it. But a comparison speaks only for the instant at which it reads each byte.

**Each moment at which another program had the primary open for writing is suspect, whatever any comparison finds.** That covers a write that is overwritten, copied over, or undone by its author, which we had called beyond every design.

| Option | |
| --- | --- |
| Check each range before its first overwrite, while there is cause | A mapping can write again after that check |
| Mark all since the last comparison | A week of warnings for one `open` |
| Open a gap | Any program that only opens the file would end its protection. These moments have every saved write, and a write that is found leaves them suspect too |
| **Mark from the open to the close** | Built. The kernel's reports give both, and each `checked` record carries the first. The write path pays nothing |

The price is a warning on sound moments, while a program holds the primary for writing and writes nothing. One that was not seen to open it counts from the splitter's start.
The tests are `OtherWriter.LeavesJustItsMomentsSuspectThoughNoComparisonFindsItsWrite`, and the former case as `test_a_write_through_a_mapping_leaves_a_warning_though_it_is_overwritten`.

## What is left

A writer of which no running splitter hears: one on another machine, or through another name of the device, or between a crash and the next start. So is one that outlives the splitter, if it kept only a mapping or the splitter was not root, since those show only at their close.
A splitter that dies while it cannot reach the log also forgets what it saw meanwhile.

| | One history | The other |
| --- | --- | --- |
| 1 | The splitter reads a range for the last time | The same |
| 2 | Another machine writes it | Nobody does |
| 3 | A moment is bookmarked | The same |
| 4 | The application overwrites the range | The same |

Every byte that a splitter can read afterwards is the same in both. A design can only move step 1 closer to step 4, by reading before every write, and keeping a checksum of every page.
That is a price on each write of every volume, and not on a rare path, so it is not built. Since it would narrow this, the row stays open, with `KnownIssue.RecopyHidesAnOutsideWrite`.

## A second model's check of the unseen writer

It stays open. A splitter that read each range after its record was labelled and before it overwrote it, and kept a checksum of each page, would tell the two histories apart. That costs speed, and breaks no promise.
A sighting that dies with its splitter could be kept in the state directory. Only a write that its unseen author undoes before any read is beyond every design.

## Rules that would cost no write anything

Each is honest afterwards, and none is built. A warning can only cover both histories, since they leave the same bytes.

| Rule | Why not |
| --- | --- |
| A moment is suspect if a range was overwritten between it and the next comparison | That is every moment of every volume that is written |
| The same, only for a crash's downtime | Every busy host overwrites something before its comparison ends, so each crash would mark its downtime. It leaves the other machine and the other name |
| The same, before a gap's copy | Each stall of a `gap` group would mark up to a week |
| After a crash, keep checksums before overwrites, as a recheck does | It finds the write made just after a crash, with no false warning. But until the comparison ends each first write to a range waits for a read and a sync, so it is not free |

## Why no design could mend the rest

There are two parts, and only one is an impossibility.

**The restore is the promised one.** A restore returns "exactly the saved writes before that point", and a write is saved only once it sits in two journals and is acknowledged. The unseen write passed no splitter, so it was never saved. The moments in between have every saved write, in order, and nothing else.
A restore that had the unseen write would break that promise, and so would refusing these moments: protection did not lapse for any write that it was given. All that another design could add is a warning that the disk also held something else.

**No design gives that warning in every case.** Take any design, and a range that it does not read between two instants.

| | One history | The other |
| --- | --- | --- |
| 1 | Another machine writes the range | Nobody does |
| 2 | A moment is bookmarked, from any host of the group or from none | The same |
| 3 | That machine puts the old bytes back | Nobody does |

Everything that Varve can read, then or later, is the same in both. So a warning covers both, which is every moment of every volume, or neither.

Where the application, and not the writer, takes the bytes away, a read before each write would find them, as [the check above](#a-second-models-check-of-the-unseen-writer) says. That would narrow a courtesy, at the price of a read on every write. It would change no restored byte, and leave this limit as it is.

## Checked by a model reader

**It is no wrong answer, and is now listed as by design. It is not beyond every design.**

The first part holds. A restore is to have exactly the saved writes, and these moments have. We looked for a moment that lacks a saved write or has a later one for this cause, and found none: the other program's bytes enter history only by a copy, inside a gap.
The manual already says that Varve does not intercept writes to a disk, and that a comparison finds only what still differs. The fault model claimed more, and now says the same.

The second part holds only for a write that its author undoes. Where the application overwrites it, a read before each write would give the warning, as both earlier checks found. So the entry is not among those that no design could mend.
