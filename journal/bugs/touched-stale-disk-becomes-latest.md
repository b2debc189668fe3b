# A stale disk that was touched or copied became `latest`

Found by the models that develop Varve. It is what [the check of lineage](running-old-splitter-becomes-latest-at-failback.md) had left.

## How it showed

A host restored its volume to a new file, and went on writing. The old file was touched, and a splitter was started on it. It was served, and `latest` lacked all 512 blocks that had been written since.

## Cause

A file without a note was judged by its age alone, and a device by whether it had been a primary. A touch renews the one, and a copy defeats both.

## Options

The earlier guess was that content cannot tell a stale disk from a restored point. We thought that this held only for the point at which the disk was left, and were wrong: later points have that disk's last writes too.

| Option | |
| --- | --- |
| Refuse every disk that lacks later writes | Each restore of an earlier point onto a device would need `--supersede` |
| **Check a file's identity, as a device's** | Built. It catches a touch, a mount and a `fsck`, but no copy |
| Read the old disk's last writes from history | A start would need the store, and thinning forgets which were last |
| Keep the old disk's last writes in the log's state, and refuse a disk that holds them and lacks most of the later marks | Built, and [taken out again](new-filled-device-is-called-stale.md) |
| Have `restore` tell the cluster what it wrote | `--from-store` has no cluster |
| **Have `restore` and a fill mark their files** | Built, so that an earlier primary can be given any point. The mark is an attribute with the file's time, so a touch ends it, and no clocks are compared |

A power cut takes a disk's newest writes. So the state keeps three: the newest, the newest that the splitter has reported durable, and the one that will be that next. After a crash only the durable ones count. They are noted at a change of
lineage, and not of identity, since devices without a serial number all have the same identity.

## Cost, and what is left

About 80 bytes of state for each volume. The old disks' last writes are no longer collected.

Still accepted are [a copy](copied-stale-disk-becomes-latest.md), and a touched one that was left under 0.2.0, whose log kept no identities. [A log replay](stale-disk-passes-after-a-log-replay.md) needed a fix of its own.

## The fix

All of the above has given way to [one rule for every disk](../which-disk.md). It reads no times and no earlier identities, so it does not matter under which release the disk was left.

## Tests

`Lineage.AStaleDiskIsRefusedWhateverHasBecomeOfItOrItsSuccessor` and `test_a_stale_disk_and_its_copy_need_a_true_claim`.
