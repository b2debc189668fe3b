# `wait --filled` passed before a clone's device had begun

Found by a model tester.

## How it showed

A clone had a file and a device. While the device was first read, `wait --filled` exited with 0, and the source could be deleted.

## Cause

The device was read before its point was pinned or the log had heard of it.

## Fix

The point is pinned first. The first volume to attach names the others, and the group is not protected until they have begun. See [the design](../change-of-origin.md). A new volume that starts alone and slowly is announced as not started, which `wait` also goes by.

## Test and cost

`OriginChange.AVolumeThatWasNamedServesItsPointOrNothing`. A splitter that is killed while it reads leaves a pin, until the next fill of that volume or an operator ends it.
