# `recover` refuses a disk whose data follows long zeros

**Found by** a model, by reading its own [fix](recover-refuses-sound-disks.md). **State:** fixed.

## How it showed

`recover` refuses a disk whose data follows 256 MiB of written zeros. Its test fails on an image that was only touched, unless a standby runs.

## Cause

It tells an empty disk from a used one by its first 256 MiB.

## Fix

`recover` also looks where the group's newest point has its first data. A disk that holds the volume has data there. Reading every empty device whole would double the wait before a fill, since the splitter does that anyway, and still refuses any other disk that has data.

A test compares an image that was only touched, by the same code as the real run. We had held that it may write nothing. But that comparison writes only the standby's note, as the standby's next start would.

## Cost

One more moment is opened for each group of a plan that fills.

## Test

`test_a_plan_takes_a_surviving_disk_whose_data_follows_long_zeros`, and `test_a_disk_that_was_only_touched_is_compared`.
