# A node that went back with its memory used shipped positions again

**Found by** a model tester of the operator's tools. **State:** fixed.

One of a group's two nodes went back to a snapshot with its memory, and the other restarted. All that had been written since was shipped. The next epoch began before the shipped position,
so the shipper skipped as many new records, the host's new copy among them. `latest` and later bookmarks lacked flushed writes, with exit 0, and the group was called protected.

A live copy's end was never compared with the released position. Now it is, and a copy that is behind it leads to a recovery from disks, which starts at the released state and jumps positions.
[The bug with the same trigger](node-reverted-with-its-memory-cuts-the-log-short.md) has the options, what is left and the cost.

The test is `GoneBack.NoReleasedPositionIsUsedAgain`.

If every copy goes back at once, [etcd's note](../etcds-note.md) shows it before anything more is shipped, and positions jump. The test is `GoneBack.EveryCopyAtOnceIsAGap`.
