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

The row has also grown. After a lost state directory, 0.3.0 marked the earlier points as suspect if the disk differed. Now that start is refused, and `--supersede` marks nothing, though the difference was seen. The known-issue case of this name shows that.
