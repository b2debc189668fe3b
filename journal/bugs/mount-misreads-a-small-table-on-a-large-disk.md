# `mount` misreads a small partition table on a large disk

**Found by** a model tester, in [the fix for sectors of 4,096 bytes](mount-shows-one-partition-as-another.md). **State:** fixed.

## How it showed

A volume of 1 GiB has sectors of 512 bytes, a raw partition at 1 MiB, and 64 MiB of ext4 at 8 MiB. `mount` takes the file system for partition 1, cannot mount it, and fails. Before that fix it showed partition 2, and it still does on a volume that the partitions fill.

## Cause

Both readings find one file system, and `find_file_systems` in `cli/file_system.cc` gave a tie to the one that fills more of the disk.

## Fix

The reading wins that begins at 1 MiB: see [the first fix](mount-shows-one-partition-as-another.md#fix).

## Test

`test_each_partition_has_its_own_number_whatever_the_sectors_size[512-2]`, and the tester's case.
