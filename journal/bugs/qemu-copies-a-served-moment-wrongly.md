# QEMU copies a served moment wrongly

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

After writes that began inside a sector of an empty range, `qemu-img convert` of `varve serve` exited with 0, and its copy lacked all seven of them.

## Cause

History knows extents to the byte, and the server passed them on. QEMU counts in sectors, and takes a sector for what its first byte is.

## Fix

Holes shrink to whole sectors. That could have been done in the served moment alone, but the rule is the protocol's, so it is in the one place that answers block status. It covers the scratch
layer, a splitter with 4,096-byte sectors, and an export that stops short of the request inside a sector. Only the ends of the request itself may be unaligned.

Advertising a minimum block size of 512 would have made QEMU round for us, but the manual promises any alignment.

## Tests

`test_a_sector_that_holds_any_data_is_no_hole`, with real `qemu-img`.

## Cost

Up to a sector at each end of a hole is read as data.
