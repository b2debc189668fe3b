# A group is protected while a new volume's primary hangs

**Found by** a model tester of [the fix of a hung primary](one-hung-primary-keeps-the-host-from-starting.md). **State:** fixed.

## How it showed

A splitter was given a new volume whose primary hung when it was opened. The group was `protected`, `wait --protected` exited with 0, and restores lacked that volume.

## Cause

That fix let the other volumes start, and told only the splitter's own log. The cluster hears of a volume that it does not have only as [a host's announced failure](missing-volume-shows-protected.md).

## Fix

A primary that hangs is announced as one. At first that was never taken back, [which was a mistake](slow-opening-keeps-a-group-unprotected-after-a-retire.md).

## Test

`test_a_primary_that_hangs_at_the_start`.

## Cost

A new volume whose primary takes over 1.5 s to open is `volume-failed` until it has started.
