# A killed standby names a moment that its disks lack

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

After a kill in a step, `--status` showed the new moment as verified.

## Cause

A pending step counted as done, since it can be finished with no store.

## Fix

`--status` and `recover --test` wait for a running standby to end its step, and name no moment for one that nobody is ending. A real `recover` ends it before it releases anything.

## Cost

`--status` may wait up to 30 s.

## Test

`test_kills_never_leave_a_torn_group_beside_collections`.
