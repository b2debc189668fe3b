# `mount` shows a file system from before the partitions

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A disk had once had a file system on all of it. A script's `sfdisk` partitioned it, which leaves the old signature. `varve mount` showed the dead file system's files, or left the volume out, and never looked at the partitions.

## Cause

Any signature at the start of the volume ended the search (`cli/file_system.cc`).

## Fix

The partitions come first, and the whole disk counts only if [there are none](mount-shows-a-dead-file-system-under-lvm.md). The opposite leftover is unlikely, since making a file system on a whole disk overwrites its partition table.

## Test

`test_partitions_come_before_a_file_system_that_once_filled_the_disk`.

## Cost

Two more short programs run for each volume without partitions.
