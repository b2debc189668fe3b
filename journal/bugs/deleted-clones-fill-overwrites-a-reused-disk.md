# A deleted clone's fill overwrote a disk that had been used again

Found by a model tester.

## How it showed

A half-filled clone's group was deleted, and its disk got other data. A plain `protect` wrote the old source over 99% of that.

## Cause

Ending protection left the note ahead and all dirty, which explains any change to a disk. So no test could fail, and the map still said what to fill.

## Fix

The test no longer rests on the note. The map lists each range before it is written, so the rest must hold zeros and marks. See [the design](../proving-a-half-filled-disk.md).

## Test and cost

`HalfFilled.ADeletedClonesDiskIsNotFilledOnceItHasOtherData`, `AFileThatWasWrittenJustAfterAKillIsRefused` and `ADeviceIsFilledAroundWhatAnotherProgramWrote`. The first write to an unfilled range waits for one more sync of the state directory.
