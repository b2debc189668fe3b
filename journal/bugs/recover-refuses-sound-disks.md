# `recover` refuses sound disks

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

A standby's image was only touched or copied, and `recover` refused it. If a standby was running, the advice to run one with `--once` failed on its lock.

## Cause

Only a step compared a disk whose stamp had moved, and after a disaster none comes.

## Fix

A running standby looks at the stamps at each look at the store. If none runs, a real `recover` runs one itself, at the moment of the note.

## Cost

The failover waits while that disk is read. A test writes nothing, so it still fails there if no standby runs. A disk in `disks` whose data follows 256 MiB of written zeros is still refused by the splitter, unchanged: to tell it from an empty one, `recover` would have to read every empty device whole, as the splitter then does again.

## Test

`test_a_disk_that_was_only_touched_is_compared`.
