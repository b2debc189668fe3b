# `mount` shows one partition as another

**Found by** a model tester, from an earlier tester's lead. **State:** fixed.

## How it showed

A disk has sectors of 4,096 bytes, a DOS table, and partitions at 1 MiB and at 8 MiB. `mount` shows the first one's files under `VOLUME/2`. The second is missing, with no warning and an empty `left_out`.
It takes a partition that starts eight times as far in as another. If the first is too large for the second's misread length, nothing is mounted.

## Cause

`find_file_systems` in `cli/file_system.cc` read the table in sectors of 512 bytes first, and kept that reading if any entry had a file system.

## Fix

The table is read both ways. Of the readings that find a file system, the one wins whose first partition begins at 1 MiB, as partitioning tools have it. Failing that, the one that finds more wins, and then the one in 512 bytes.

Two earlier rules failed. Giving a tie to the reading that fills more of the disk was [broken by a tester](mount-misreads-a-small-table-on-a-large-disk.md) within the hour. Counting file systems first was broken by our own test: ext4 with blocks of 1 KiB has a spare superblock at 56 MiB, which the wrong reading took for a second file system.

Storing the sector's size in history would settle it for devices, but not for an image file or for stored points. A table whose first partition begins elsewhere can still mislead, if one offset is eight times another.

## Test and cost

`test_each_partition_has_its_own_number_whatever_the_sectors_size`, and the tester's case. One more `partx` runs for each volume, and a `blkid` for each partition of a DOS table.
