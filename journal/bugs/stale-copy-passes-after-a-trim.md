# A copy of a stale disk passed if its last writes had been trimmed

**State:** fixed. Found by a model tester of the hosts.

The old disk's last writes went to a scratch area, which was then trimmed. The volume went on with another disk. A copy of the old one was taken, and `latest` lacked 200 flushed pages, in 2 of 2 runs.

A rule of that time knew a copy by the old disk's last three writes, and the trim had erased those from the log's state. That rule [refused healthy disks](new-filled-device-is-called-stale.md), and is gone.
So the trim no longer matters: this is [any copy of a stale disk](copied-stale-disk-becomes-latest.md), which has the proof and the test. The old disk itself is refused, trimmed or not.

## The fix

By [one rule for every disk](../which-disk.md): all of the copy is compared with `latest`.

## Tests

`Lineage.AStaleDiskIsRefusedWhateverHasBecomeOfItOrItsSuccessor`.
