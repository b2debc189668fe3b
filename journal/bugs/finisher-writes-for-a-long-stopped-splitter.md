# The finisher can write a shared disk for a splitter that was stopped long ago

**Found by** a model reader, at `97512ea5`. **State:** fixed.

[The finisher's design](kill-tears-an-unacknowledged-write.md#the-finisher) rules out finishing an edit of a device or a network's file after the splitter's death, since another host may have taken that disk over meanwhile.

But `hand_over()` (`src/host/splitter/finisher.cc:183` to `186`) first puts the edit on a desk, and then rings. When the splitter dies, `attend()` in `finisher_process.cc` carries out whatever lies on a desk, rung for or not.
So a splitter that is stopped between the two, replaced by another host on the same disk, and then killed, has its old zeroing or write made over acknowledged writes. History keeps those, and the disk does not.

The window is some microseconds of each such edit.

## Fix

Once its splitter is dead, the finisher carries an order out only on a local file. That is the rule by which the splitter deposits one. Any other order that still lies on a desk is dropped: nothing of it has been written, and it was never acknowledged.

A mark on the order would have done as well. Asking the file needs no new field, and cannot be forgotten by a later caller.

## Test

`Finisher.MakesADeadSplittersEditOnlyWhereNoOtherHostCanHaveTheDisk` leaves an order on a desk, unrung, and runs a real finisher. The file is in memory, and the order says whether it is a device.
