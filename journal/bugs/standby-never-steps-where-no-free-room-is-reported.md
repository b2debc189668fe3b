# A standby never takes a step on a file system that reports no size

Found by a model tester. 0.4.0 follows here: taking a step's room before its commit brought this in.

## How it showed

A standby's `--onto` disk was an NBD export attached with `nbdfuse`. The first copy passed. Every later step, even of 5 bytes over existing data, failed with "data.img has no room for the step".

## Cause

Where `fallocate` is not supported, `take_room` in `src/history/standby/step.cc` compares all bytes that the step writes with `free_room()`. That, in `local_image.cc`, is `f_bavail`,
which is 0 where `statfs` reports no size at all (`f_blocks` is 0). By reading, it also counts bytes that are only overwritten, so a full-size image on a nearly full file system without `fallocate` is refused too.

## Fix

Without `fallocate`, a step takes its room as on a device, by writing again what is there. A file system that reports no size is not asked for free room.

## Test

The case, which needs FUSE.
