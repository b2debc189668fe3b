# A slow opening kept a group unprotected after a retirement

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A primary took 4 s to open. Its volume was protected, and later retired. From then on `wait --protected` timed out, and `status` said that the primary hung.

## Cause

[The announcement of a hang](hung-new-volume-shows-protected.md) was never taken back, on the wrong guess that a group which has a volume keeps it.

## Fix

A volume that has started takes back its announced failure. Doing so when the primary opens would be too early: the log does not have a new volume yet, so its group would pass for protected.

## Test and cost

`test_a_hang_that_has_passed_is_forgotten`. It costs one more announcement, only after a failure.
