# A copy of a stale disk becomes `latest`

**State:** fixed. Found by the models that develop Varve, as a part of [a touched stale disk](touched-stale-disk-becomes-latest.md).

## How it shows

A volume goes on with another disk. The old one is copied, and a splitter with an empty state directory is started on the copy. It is served, and `latest` lacks all that was written since. Earlier points stay right.

## Cause

The copy has a new identity and a new time, and its bytes are those of a restored point.

## What was tried

We refused any disk that held an earlier disk's last writes and lacked later ones. That [refused healthy disks in a recovery](new-filled-device-is-called-stale.md), and was taken out.

It also [missed a copy after a trim](stale-copy-passes-after-a-trim.md). The log no longer collects what that rule read.

## Why no rule can tell

Take two histories that agree until the old disk A is left at the moment T, and the volume has gone on with B.

1. An operator copies A to C by mistake.
2. An operator wants T back, runs `restore --from-store` for T, and copies the image to C.

A restore is exact, so C has the same bytes in both. Its identity and its times are the copy's, and `cp` or `dd` carries no mark. A restore from the store writes nothing to the cluster or the bucket, and may run on any machine. So the splitter, the log and the
store see the same in both, and any rule that refuses the first refuses the second.

| What else was considered | |
| --- | --- |
| Have `restore` and a fill leave a receipt in the cluster | The second history leaves none. The first has one for T anyway, since B was restored from it |
| Put a mark in the old disk's bytes | They are the application's, and nobody can reach a disk whose host is dead |
| Put an attribute on the old file | A copy that keeps attributes keeps the file's time too, and is refused by that |
| Refuse a copy that is no point, as after a power cut | A restored image that was then checked or mounted is none either |
| Ask for `--supersede` for every unmarked disk that lacks later writes | It closes the hole, but refuses healthy disks in a recovery, and operators would learn to add the option unread |

A model that had not written this tried to refute it, and could not. A restore would have to differ from the old disk in its bytes, or leave word, and it may do neither. Asking for a receipt only when the copy
equals the very moment T does not help: T is `latest` when the old host dies, so it is the point that a recovery restores most often. The proof holds only while a restored copy must be accepted without consent.
The last option above would close the hole at that price, so this is a choice between two promises. The same goes for [a trimmed disk](stale-copy-passes-after-a-trim.md).

## The fix

The proof holds, so the operator now says which history it is: [one rule for every disk](../which-disk.md). In the second, `restore` prints `--from` with T, which is checked. In the first, the copy differs from `latest`, and is refused.

## Tests

`Lineage.AStaleDiskIsRefusedWhateverHasBecomeOfItOrItsSuccessor` and `test_a_stale_disk_and_its_copy_need_a_true_claim`. The simulator offers stale disks too.
