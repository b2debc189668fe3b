# A fill overwrites what it cannot tell from its own

**Found by** a model, by reading its own [fix](../proving-a-half-filled-disk.md). **State:** fixed, but for [a limit](#checked-by-a-model-reader).

## How it showed

A resumed fill overwrites another program's zeros, and its data in a range that was being filled at a kill. It also overwrites an acknowledged write if power fails within 200 ms and that entry of its map rots.

## Cause

Zeros are what an unfilled range holds, and a range that was begun may hold anything. A rotten last entry looks like one that a power cut tore, until the note is newer.

## What was tried

On a device, a range that the fill had begun is now tested too. Its own writes are no longer listed as begun there, and just before it writes a range, each byte must be zero or the point's. That also saves a sync.
A range that a client had begun is still overwritten. So is a file's, within the minute in which its times do not tell: a file is judged at the start, when the point's bytes are not at hand.

These were weighed for the rest at first, and none was built.

| For | Option | Why not |
| --- | --- | --- |
| Zeros | Fill every pending byte with a pattern first | It writes the whole disk twice before it is served. Short of that, a disk with another program's zeros has the same bytes as one without |
| A range that a client began | Require zeros or the point's bytes there | A write that a crash cut short leaves neither, and a refusal strands a clone |
| A file's begun range | Judge it late, as a device's | A file that was written after a kill would be served with errors, where it is now refused unchanged. Having both needs a field in the map for who began a range |
| The map's last entry | Write each entry twice | A third sync for each first write, against a power cut and rot together |

## The fix

| For | |
| --- | --- |
| A range that was begun | The fill reads it first. Bytes that are neither zeros nor the point's are saved in the state directory, and then replaced. So nothing is lost, and no clone is stranded. The price is a small file after a kill that cut a client's write short |
| The map's last entry | The note is saved before a write is answered in a range that has left the map since the last such save. A map that has lost that entry then has more bytes than the note allows. It is the third sync after all |

The rotten entry need not be the write's own. If the fill or a read had just taken the range out of the map, the write made no entry, and was undone all the same. The first plan missed that.

A second copy of each entry would need no third sync. But it must lie in another sector to outlast rot, which is a new format, and would not show a map that was put back from a copy.

## Why no design could mend the rest

What is left is another program's zeros, written to a range that the fill has yet to reach, where the kernel reports nothing: on a device while no splitter runs, or in a file just after a kill.

| | One history | The other |
| --- | --- | --- |
| 1 | A fill begins on a device that holds only zeros, and its splitter is killed | The same |
| 2 | Nothing happens | Another machine writes zeros to an unfilled range |
| 3 | The splitter starts | The same |

At step 3 the device, the state directory and the log are equal, bit for bit. In the first history the range must be filled, so in the second it is. The fill then destroys no bit that the disk did not have before step 2.
Only a disk with no zeros in its unfilled ranges would differ. That needs all of it written before it is served, and is then a restore and no fill. Even so, a program could write what is there already.

## Tests

`HalfFilled.WhatLiesWhereAWriteWasCutShortIsKeptInTheStateDirectory`, `HalfFilled.AMapWhoseLastEntryHasRottedUndoesNoAcknowledgedWrite`, `HalfFilled.AnotherProgramsDataStaysWhereADevicesFillWasCutShort`.
`KnownIssue.AFillOverwritesWhatItCannotTell` is expected to fail, with zeros.

## Checked by a model reader

**It holds, and is now a limit.** Zeros over zeros change no byte, and another machine's writes are in no count that this one can read. A thin device may show that the range now has room of its own, but a plain one shows nothing, and nor does a discard.
A pattern in every unfilled range would part the histories. Until it is written the disk cannot be served, so that gives up the fill. Refusing to go on after any stop would strand the harmless history, with its acknowledged writes.
