# Finding the last good moment: details

Rare cases and exact rules that [the manual's page](../../docs/recover.md#finding-the-last-good-moment) leaves out.

Unlike the alert, `history` takes any compressed data for encrypted. On a volume that was always encrypted it sees nothing.
`bisect` names only moments at which the command passed and failed, and gives their warnings. Where the clocks cannot place a moment, both commands name it by its position.

## The alert of encryption

| | The rule |
| --- | --- |
| A volume is watched | Once that much plain or compressed data has been written to it, its first copy included, and while most of what was written is such data. Zeros do not count |
| The last clean moment | Is before that excess began, and before other writes that looked encrypted or compressed in the two minutes until then. A file system deletes files before their encrypted copies reach the disk. So it is also before each zeroing, and each commit of ext4, XFS, NTFS or btrfs, in the minute before. On a busy one that is one to three minutes early |

The pins are no bookmarks, and their 30 days count only while the nodes run. A later attack pins its own moment, and begins the 30 days again. If the volume was rolled back in between, that moment is the one that is named.
`varve volume list` has them all: the first, and those of up to eight more attacks. If encryption goes on after a dismissal, a new alert names a later moment.

The cluster watches for [suspected encryption](../../docs/recover.md#suspected-encryption) by itself. Its threshold is a twentieth of the volume, but at least 1 MiB and at most 256 MiB.

A volume is watched once that much unencrypted data has been written to it, and while most of its writes are unencrypted.
The alert is raised when encrypted writes exceed the others by the threshold, with no pause of 10 minutes. At 5 MB/s that takes under a minute.

gzip, zstd, LZ4 and Snappy raise nothing. xz, video and encrypted backups can, so dismiss those. The rule misses an attack that encrypts
only parts of each file, that writes less than the volume's other work, or that ran while the splitter was stopped.

The alert names a *last clean moment*. A file system deletes files before their encrypted copies reach the disk, so on a busy one that moment is set one to three minutes before the attack.
It is pinned for 30 days, or until the alert is dismissed. So are the moments ten minutes, an hour and a day earlier, if they were still retained.
`varve volume list` shows them, and those of later attacks.

## `history` and `diff`

`history` shows each volume's shipped writes: their rate, the share that does not compress, and how much was zeroed or discarded.
If a volume of plain data began to fill with incompressible data, it names the point just before. A file system may have deleted files up to a minute earlier than that.

`diff` prints `VOLUME OFFSET LENGTH` for each range that differs, in sectors of 512 bytes. It fetches only what was written in between.
