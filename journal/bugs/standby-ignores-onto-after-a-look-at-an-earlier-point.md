# A standby ignores `--onto` once that disk's link has been retired

Found by a model tester. 0.4.0 links the disk again, and follows onto it.

## How it showed

A standby kept `g/wal` on a disk given with `--onto`. It was run once with `--at` a point from before that volume was added, and then as before, with the same `--onto`.
It exited with 0 and no warning, but copied the whole volume into a new file in `DIR`. The named disk got no further write. `--take-back` changed nothing.
The same happens, also in silence, when a volume is retired and its name is used again.

## Cause

`link_disk` in `src/history/standby/links.cc` returns without a word if a `VOLUME.at-*.retired` link leads to the disk, even when the group has a present volume of that name, and even when that is the same volume.

## Fix

If the volume was never retired, the link gets its name back, and the disk is compared. If a new volume has the name, the disk keeps the retired one, and the standby says so at each start, with the way to use it again.

## Test

`test_trouble_with_one_onto_stops_no_other_group`.
