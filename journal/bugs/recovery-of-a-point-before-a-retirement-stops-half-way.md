# A recovery of a point before a retirement stops half-way

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The disks were released, and the splitter then refused the retired volume.

## Cause

The plan claimed the whole group, and no check compared the point's volumes with the cluster's.

## Fix

Volumes are claimed by id. One that has been retired comes back as a new volume from its disk, with a warning. If it would have to be filled, or its name is another volume's now, the run is refused before anything is released.

## Cost

That disk is not checked against history.

## Test

`test_a_point_from_before_a_retirement_comes_up_whole`.
