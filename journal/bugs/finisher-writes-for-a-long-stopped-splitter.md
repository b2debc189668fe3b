# The finisher can write a shared disk for a splitter that was stopped long ago

**Found by** a model reader, at `97512ea5`. **State:** open.

[The finisher's design](kill-tears-an-unacknowledged-write.md#the-finisher) rules out finishing an edit of a device or a network's file after the splitter's death, since another host may have taken that disk over meanwhile.

But `hand_over()` (`src/host/splitter/finisher.cc:183` to `186`) first puts the edit on a desk, and then rings. When the splitter dies, `attend()` in `finisher_process.cc` carries out whatever lies on a desk, rung for or not.
So a splitter that is stopped between the two, replaced by another host on the same disk, and then killed, has its old zeroing or write made over acknowledged writes. History keeps those, and the disk does not.

The window is some microseconds of each such edit.

## A way to mend it

Mark the order as one that needs the bell, and drop it at the splitter's death. Nothing of it has been written by then.

No fix has been tried, and no test has been written. Nothing was run.
