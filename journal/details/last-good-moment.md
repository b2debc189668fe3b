# Finding the last good moment: details

Rare cases and exact rules that [the manual's page](../../docs/last-good-moment.md) leaves out.

Unlike the alert, `history` takes any compressed data for encrypted. On a volume that was always encrypted it sees nothing.
`bisect` names only moments at which the command passed and failed, and gives their warnings. Where the clocks cannot place a moment, both commands name it by its position.

## The alert of encryption

| | The rule |
| --- | --- |
| A volume is watched | Once that much plain or compressed data has been written to it, its first copy included, and while most of what was written is such data. Zeros do not count |
| The last clean moment | Is before that excess began, and before other writes that looked encrypted or compressed in the two minutes until then. A file system deletes files before their encrypted copies reach the disk. So it is also before each zeroing, and each commit of ext4, XFS, NTFS or btrfs, in the minute before. On a busy one that is one to three minutes early |

The pins are no bookmarks, and their 30 days count only while the nodes run. A later attack pins its own moment, and begins the 30 days again. If the volume was rolled back in between, that moment is the one that is named.
`varve volume list` has them all: the first, and those of up to eight more attacks. If encryption goes on after a dismissal, a new alert names a later moment.
