# A hung or full disk kept its groups

Found by a model tester in the first check of the promises. **State:** fixed in part.

## How it showed

| Disk | What happened, beside healthy nodes |
| --- | --- |
| Hung, with three copies on three nodes | Writes waited for as long as it hung |
| Filled by another program | The journal shrank, and the throttle stopped hosts before any append failed, so nothing moved |
| Room for one segment | Hosts stopped at 94.5% of it. All was shipped, but a segment is freed only once it has filled |
| All full, and the nodes restarted | No epoch opened, so nothing shipped |

## The causes

An optional change of epoch never made do with fewer copies, and an unfit node filled the last place. A full disk was no kind of unfitness. After a
restart a journal needs a new segment, and only asked for a whole one.

## The fix, and what else was considered

- An unfit node is never added to two fit ones, and a change may drop a stuck copy. The group shows as degraded, and tries for its third copy again after 5 s.
  Dropping a copy that is only sluggish, or on a journal that is filling, was rejected: overload would then cost durability.
- A node is unfit if a full disk has halved its journal, or if what is left is half used. Calling any full disk unfit would have emptied a node whose disk holds 95% of its journal.
- A segment that is most of the journal is sealed before it is full.
- On a full disk the writer takes a smaller segment, down to 32 KiB. A restart cuts the last segment to its length, which usually frees that. A reserved file
  would be surer, but is a new kind of file, and takes room on every node for good.

## Tests

`Fitness.ThreeCopiesGoOnWithoutOneHungDiskAndTakeItBack`, `ALogLeavesAFullDiskBeforeItsHostsAreSlowed`, `DisksWithRoomForOneSegmentStillTakeWrites` and `ALogIsLedAgainAfterARestartOnFullDisks`.

## Cost

A group with three copies has two while no third node is fit.

## Not a byte left at a restart

A restart cut the last segment to its length, and another program took what that freed. After two restarts no file was large enough to be a segment, and none could grow, so no epoch opened though everything was shipped.

| Option | Verdict |
| --- | --- |
| A reserved file, which only a start may take | It must be made again after each use, from room that the disk does not have |
| Never cut below 128 KiB | The case passed. But each restart would then cost that much while nothing ships, which a crash loop adds up |
| **Cut no further than that, unless two other files are as large** | Built. One file serves this start, and the other is free again for the next |

`JournalTest.ItTakesRecordsAfterRestartsThoughAnotherProgramTakesAllThatItFrees` shows it, and so does `tests/known_issues/fixed/three-copies-wait-for-one-hung-disk.py`.

If every file of such a journal holds unshipped writes at the restart, the group still waits for room: an epoch must open before any is shipped. `KnownIssue.AFullDiskOfUnshippedWritesTakesNoRecordAfterARestart` shows that.
