# `mount` hid a hybrid ISO image

**Found by** a model, in reading the search for file systems. **State:** fixed.

## Cause

A bootable ISO image fills its disk, and has a partition table too. In some layouts no partition begins where the image does. Since [partitions come first](mount-shows-a-dead-file-system-under-lvm.md), only its EFI partition would be shown.

## Options

| Option | |
| --- | --- |
| Always show an ISO file system | Its signature, at 32 KiB, survives the partitioning of a disk that once held an installer |
| **Show it if a partition without a file system covers that signature** | Built. A hybrid's table guards it, while partitioning tools begin at 1 MiB. It is mounted under that partition's number |

## Test and cost

`test_an_iso_image_counts_if_a_partition_guards_it` shows that it is found. No real image was mounted. `mount` refuses loop devices that overlap, so a partition inside the image may be reported and left out.
