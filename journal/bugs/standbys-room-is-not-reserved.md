# A standby's room is not reserved on btrfs or ZFS

**Found by** a model, by reading its own [fix](standby-that-runs-out-of-room-is-left-torn.md). **State:** open.

## How it showed

On btrfs and ZFS another writer can take the room of a standby's step, whose disks then hold no moment until there is more.

## Cause

Those file systems write elsewhere, so room can only be checked.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
