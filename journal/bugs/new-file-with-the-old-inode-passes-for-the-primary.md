# A new file with the old inode passed for the primary

Found by a model tester.

## How it showed

On a file system with no birth times, a primary was removed and made again, empty. It was served, and became `latest`.

## Cause

A file is known by its inode and its birth time, and two missing times counted as equal.

## Fix

Such a file is treated as a device with no serial number is: it is known only while it is as it was left. An inode's generation or a file handle would tell more on ext4, but FUSE gives none that lasts.

## Test and cost

`test_neither_a_coarse_time_nor_a_missing_birth_time_proves_anything`. On those file systems, a primary that was changed while no splitter ran needs `--supersede`.
