# A fill overwrote an acknowledged write

Admitted in this journal, and then shown by a model tester.

## How it showed

A splitter was killed just after a write to a half-filled disk, and the last entry of the map rotted. The fill put the old bytes back.

## Cause

A rotten last entry looks like one that a power cut tore, and the note was too old to show that the map had gone back.

## Fix

The tally is written before each answer, and has a page of the last write. If the map calls such a page pending, it has lost its end, and the disk is refused. Writing each entry twice would not help, since both copies share a sector.

## Test and cost

`HalfFilled.AMapWhoseLastEntryHasRottedUndoesNoAcknowledgedWrite`. The tally is synced within 200 ms. So a power cut in that time, with rot in that very entry, still goes unseen.
