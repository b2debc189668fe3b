# A replaced subvolume showed no trouble

Found by a model tester.

## How it showed

A served primary's btrfs subvolume was swapped for a snapshot. Nothing said so, and the next start served the older file.

## Cause

A snapshot keeps its files' inodes and birth times.

## Fix

A running splitter also compares the device number of the path. That changes with each mount, so the note keeps the subvolume's id instead. It lies beside the identity and not in it, since a fill's note and the log hold checksums of that.

## Test and cost

`test_a_snapshot_of_its_subvolume_is_another_disk`.
