# A standby that runs out of room is left torn

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The redo file took the folder's room, the step was committed, and the sparse images met ENOSPC.

## Cause

Nothing reserved room in the images before the commit.

## Fix

A step reads its redo once more before the commit, and takes the room of each write. If that fails it gives all back, and the old moment stands. `fallocate` moves a file's time, so the note first says that the stamps are unknown: otherwise a kill would leave disks that `--release` refuses. A small spare file is given up if the note itself does not fit.

## What else was considered

A check of free space alone is a race between groups. Putting the file's time back afterwards leaves a window for a kill.

## Cost

One more reading of the redo, and one more saving of the note, for each step. btrfs and ZFS promise no room, so there the step only checks what is free, and another writer can still take it. The step is then pending, and nothing vouches for it.

## Test

`StandbySafety.BeginsNoStepThatLacksRoom`.
