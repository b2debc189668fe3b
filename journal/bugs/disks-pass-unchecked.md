# Four ways in which a disk passed unchecked

**Found by** a model tester, within minutes of [the rule for other disks](../which-disk.md). **State:** fixed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Last week's image was moved to a loop device's path, or two offsets of one file changed places. The device became `latest` | A loop device was known by its file's path alone | It is known by that file's inode and birth time, and the offset. A note of 0.3.0 has only the path, and is believed once, so that an upgrade compares nothing |
| With the store down, a `gap` host served a disk that the log had just shown to be superseded | Only the host's own doubts took away its leave to start alone | Any doubt about the disk does, and that is saved before the comparison begins |
| `--from` was ignored for a volume that had been retired | The new volume of that name has no points, so there seemed to be nothing to check | A claim is checked or refused. Checking it would let a host read a volume that is no longer its own, so it is refused, with the way on |
| A `--from` that was left in `OPTIONS` admitted the abandoned disk, which holds that very point, months later | A claim was checked again for any unknown disk | A state directory uses a claim once |

Taking a loop device for one without a name would refuse it after each outside change, where a file is kept and copied inside a gap.

The last four tests of `test_failing_back.py` show them.
