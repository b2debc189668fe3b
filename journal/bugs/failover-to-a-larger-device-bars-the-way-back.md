# A failover to a larger device bars the way back

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The volume took the size of the second site's device, so the first site's was refused.

## Cause

A splitter took all of a device as the volume.

## Fix

With `--from`, the volume has the point's size, and the note says that it is only part of its device. `volume resize` and a rollback can then grow it, up to the device's size.

## Cost

One field in the splitter's note. A device that is given with no `--from`, or with an empty state directory and none, is still taken whole.

## Test

`test_a_failover_to_a_larger_device_keeps_the_volumes_size`.
