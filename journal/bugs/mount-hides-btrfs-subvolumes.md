# `mount` hid btrfs subvolumes

Found by a model tester.

## How it showed

Only the default subvolume showed.

## Cause

That is the kernel's default.

## Fix

It mounts the top, with `subvolid=5`.

## Cost

Files of a default subvolume are one folder further down.

## Test

`tests/known_issues/fixed/mount-hides-btrfs-subvolumes.py`.
