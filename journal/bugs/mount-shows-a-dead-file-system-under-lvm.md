# `mount` showed a dead file system under LVM

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A disk had held btrfs, and a script had partitioned it. Its partitions held only swap, or LVM or LUKS. `varve mount` showed the dead btrfs as the moment's files.

## Cause

[The first fix](mount-shows-a-file-system-from-before-the-partitions.md) fell back to the whole disk when no partition had a file system.

## Fix

The whole disk counts only if it has no partitions. The tester found that `mkfs` for ext4, XFS, btrfs and F2FS wipes an old table, so a table that is there is the newer. [A hybrid ISO image](mount-hides-a-hybrid-iso.md) is the exception.

## Test and cost

`test_a_file_system_from_before_the_partitions_never_counts`. A file system whose maker left an old table in place is not mounted. The message names `varve serve`, which gives its blocks.
