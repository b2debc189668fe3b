# The last clean moment had lost the files

Found by a model tester. **State:** fixed.

## How it showed

Ransomware wrote `FILE.locked` and deleted `FILE`, on ext4. The alert named a moment with none of the 600 files. After a rollback, a second attack got no moment of its own, and once a third raised nothing.

## Cause

ext4 commits deletions every 5 s, and keeps new data in memory for 30. So the files were gone before the first encrypted block arrived, and the alert named the moment just before that block.
An alert was never changed, so that an attack could not push its pin along. And what the attacks had written went on counting after a rollback, until the volume no longer counted as plain.

## What was considered

None of the first three was built.

| Option | |
| --- | --- |
| Go back to the last pause in the writes | The case has a pause of 15 s between the last deletion and the first encrypted block |
| Always go back a minute | It gives up good writes on a database's raw volume, where nothing can be deleted ahead of its data |
| Go back, but never past a bulk of plain data | On a busy file server that stops at once, which is where it matters |
| **Go back over the writes that can delete** | The leader marks a write that begins like a commit of ext4, XFS, NTFS or btrfs. Zeroings and discards count too |

## Fix

The moment is from before each such write of the minute before the onset. Retention can keep only fixed moments, so these writes are counted in spells of a minute, and the moment begins one of the last two.

The moments ten minutes, an hour and a day earlier are pinned too, for an attack that began with something else. They follow from the named one, so they take no field.

A rollback's writes are no longer watched. They end the lead, and the next attack then becomes the one that is named. Without a rollback the first stays named, and later ones are listed. All stay pinned, up to nine.

## Cost

On a file system that is always committing, the moment is one to three minutes before the first encrypted write. Files that were made in that time are only in later moments.

## What is left

FAT and ext2 have no commit to see, so only the earlier pins help there. Only ext4 was tried: the other three headers are from memory of their formats. `varve history` has one bit for each write, so it still names the
moment before the first random one, and it joins two attacks that are under ten minutes apart.

## Test

`Encryption.*` in `tests/unit/reduce/encryption_watch_test.cc`, and `tests/known_issues/fixed/last-clean-moment-has-lost-the-files.py`.
