# `mount` was writable in other namespaces

Found by a model tester.

## How it showed

A service overwrote a file of the mounted moment.

## Cause

Only the one mount was made read-only, and that flag does not propagate.

## Fix

The file system is mounted in a private folder, made read-only itself, and only then bound to its place. ext4 also gets `errors=remount-ro`, so its superblock cannot ask for a panic.

## Cost

Two more runs of `mount` and `umount` for each file system.

## Test

`tests/known_issues/fixed/mount-is-writable-in-other-namespaces.py`.
