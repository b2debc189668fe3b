# A standby's room is not reserved on btrfs or ZFS

**Found by** a model, by reading its own [fix](standby-that-runs-out-of-room-is-left-torn.md). **State:** open.

## How it showed

On btrfs and ZFS another writer can take the room of a standby's step, whose disks then hold no moment until there is more.

## Cause

Those file systems write elsewhere, so room can only be checked.

## What was tried

No code was tried. A file that holds the room must give it up before the step can use it, and another writer can take it in that instant. On btrfs, images without copy-on-write would be overwritten in place, but lose the checksums that find their rot. No byte is lost meanwhile: the redo is whole, and the step ends as soon as there is room.

## Test

None has been written.
