# A replacement refuses some disks too late

**Found by** a model, by reading its own [fix](refused-replacement-leaves-no-splitter.md). **State:** fixed.

## How it showed

A replacement refuses a wrong `--from` disk, or one that goes stale meanwhile, only after the old splitter has gone.

## Cause

Only a plain change of disk is compared before the handover, and only once.

## The fix

The successor now rehearses a `--from` too, before it asks for the clients: it resolves the point, and compares the disk's first 64 MiB, or sees that it is empty. An option that the state directory has used already no longer skips the plain comparison.
Once the old splitter has let go, and can still take its clients back, the successor asks whether the volume has been written since it was judged.

The cost is that a device which is to be filled is read twice.

## Tests

`test_a_disk_that_does_not_fit_its_from_is_refused_while_the_old_splitter_still_serves` and `test_a_disk_that_goes_stale_while_it_is_judged_leaves_the_old_splitter_serving`.
