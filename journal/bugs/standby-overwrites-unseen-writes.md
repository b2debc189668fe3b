# A standby overwrites writes that it cannot see

**Found by** a model, by reading its own [fix](standby-overwrites-a-shared-disk.md). **State:** fixed in part.

## How it showed

A standby overwrites another machine's write that comes in the midst of a step, or once its own moment has expired. After a kill in a first copy, it misses a user that wrote only zeros.

## Cause

A step compares what it replaces once, and needs the held moment for that. Zeros are what an unfinished copy leaves too.

## What was tried

The expired moment is fixed. A step that cannot check a device against its moment now saves what it overwrites there. So does one whose changes cannot be listed, which had skipped the check too. Refusing instead would stop every standby on devices that was away for longer than `--keep-all`. It costs room for those bytes, and a saved file that is mostly of no use.

A write in the midst of a step can land between any reading and the step's write. Reading again just before each write only shortens that. It takes the device's own reservations to close it, which loop devices and most logical volumes lack.

Zeros that another program wrote into a killed first copy equal the parts that the copy had not reached. To tell them apart, the copy would have to record each batch durably before the next. What is overwritten there is only zeros.

## Test

`StandbySafety.SavesAnotherMachinesWriteToADeviceWhoseMomentHasExpired` for what is fixed. `KnownIssue.StandbyOverwritesUnseenWrites` shows the write in the midst of a step.
