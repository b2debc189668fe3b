# A standby vouches for a device that counts nothing

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

With `queue/iostats` at 0, half of a device was overwritten, and `--release` gave no warning.

## Cause

A count that never moves was taken as proof.

## Fix

Such a device's stamp says that it has no count. It is handed over as one is after a reboot: with a warning, and the splitter checks it. A step reads what it replaces on any device.

## Cost

None. `--release` has no store, so it cannot compare, and a refusal would bar every failover on such a machine.

## Test

The case, which needs a loop device's settings.
