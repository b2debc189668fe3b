# A standby steps over a device that another machine is using

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The manual's limits admitted it: steps went on until the next pass, for days.

## Cause

A step trusted this machine's count of writes.

## Fix

Before the commit, a step compares the ranges that it will replace on a device with the moment that it holds, and leaves the group alone if they differ. It also saves what a device had beyond the end of a volume that grows.

## Cost

A step on a device reads as much as it writes, and fetches the old bytes where no checksum covers them. Not measured. A write between that check and the step, or after the held moment has expired, is still overwritten.

## Test

`StandbySafety.DoesNotStepOverAnotherMachinesWriteToADevice` and `SavesWhatADeviceHadBeyondTheEndOfAVolumeThatGrows`.
