# A fill whose sums found no room refused a true copy of its target

**Found by** a model tester of the fixes. **State:** fixed.

It came with the fix of [a finished fill that took the damaged old disk](finished-fill-takes-the-damaged-old-disk-after-a-replay.md).

## How it showed

The disk of `--state` was full for a while, so the sums were dropped. The finished fill was run again on an exact copy of its target, which is what a device without a name looks like after a reboot. It was refused, and offered a way on at a terminal.

## Cause

The sums were gone for good, so the comparison with the moment took the application's earlier writes for damage.

## Options

| Option | |
| --- | --- |
| Skip the comparison for such a fill | [Another disk would pass](fill-begun-before-the-upgrade-serves-the-old-disk.md) |
| Keep a coarse map of what was written, and compare only the rest | A copy from before those writes would pass, which trades a refusal for a wrong answer |
| Reserve the sums' room at the start | 4 GB for each TB, which most fills never use, and a new refusal in an emergency |
| Work the sums out again from the target | It reads all that was written while clients wait |
| **Keep the dropped sums in memory, and put them back once there is room** | Built. Each flush looks for twice their size and 1 MiB |

## Cost, and what is left

Up to 256 MiB of memory for a volume, which holds the sums of 64 GiB, and only while the disk is short of room.

If the fill ends before there is room, or has more sums than that, nothing on any disk tells a true copy from one that lacks those writes. It then asks at a terminal, as before.

## Test

`test_sums_that_found_no_room_count_again_once_there_is_some` fails without the fix. It also shows that a disk which lacks one of those writes is refused.

## Closed

`serve --fill` and its sums are deleted, with this bug's case. [Its successor](../first-write.md) logs every write, so no copy of a target has to be recognised: another disk is filled from `latest`.
`Fill.AWriteThatTheMapCannotTakeFailsAndLeavesTheVolumeRight` covers a state directory that takes no writes.
