# One hung disk stops a standby's other groups

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

With one loop device's server gone, groups on healthy devices stopped, and `--release` then let none go.

## Cause

The search for a disk's users looked up every loop device's file. Cancelling a call to a disk then blocked the event loop.

## Fix

Such a file is looked up only if the kernel has its path cached, and is otherwise known by that path. A standby's calls to a disk own what they use, so cancelling waits for none. Only the group itself waits for them, before it stamps or opens the disk again.

## Cost

A loop device over a file on a server, under another name than the one checked, may be missed. Kernels before 5.12 still wait.

## Test

The case, which needs FUSE and loop devices.
