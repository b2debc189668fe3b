# A write that had found no room kept its volume from starting

A model tester of the clients found it. The write was in the log, the primary had refused it, and the splitter was killed before the copy that takes its place. Each start replayed it, and failed in the same way.

Within one boot the primary has every acknowledged write, so a replay that finds no room is of one that was not. Its range is now marked dirty, as at the first failure. Naming the range in the lapse would not do, since the kill can come before that is saved.
After a reboot the write may have been acknowledged, so the start still waits for room.

`RollForward.AWriteThatFoundNoRoomKeepsNoVolumeFromStarting` shows it.
