# `varve mount` joins a copy with live devices

**Found by** a model tester who did an administrator's work. **State:** fixed.

## How it showed

An ext4 has its journal on a second volume. `varve mount` of a past moment replayed the *live* journal onto the copy, and marked that journal empty, so the
live file system lost a synced file. A btrfs mirror showed the present (`mount-shows-the-live-half-of-a-btrfs-mirror`). Both exited with 0.

## Cause

Each copy was mounted alone. A superblock names its other devices by number, path or id, and the kernel finds whichever devices have those now.

## Options

| Option | |
| --- | --- |
| Mount ext4 with `noload` | Touches nothing live, but shows a file system without its journal's transactions: not that moment |
| Name every btrfs device with `device=` | The kernel keeps one list for each file system's id, and prefers the device with the higher generation, which is the live one |
| Give the btrfs copy a new id with `btrfstune` | That tool finds the other devices by scanning, so it could write to the live ones |
| Deny other devices to `mount` with a cgroup's filter | One rule for all types, but it needs a BPF program, and btrfs would still list the copy beside the live devices |
| **Read the superblock. Join ext4 with the same moment's journal, and leave out any other that spans devices** | Gives the right answer where `mount` can name every device, and otherwise a refusal with a way on |

The same mistake was looked for in every type that `mount` could meet. F2FS stores its devices' paths, and JFS and ReiserFS their journals' numbers. The four bytes that tell were
checked on images made by each one's `mkfs`, with one device and with two. XFS, EROFS and bcachefs open only what the options name.

udev was the other way in. It probed the copy's loop device, and gave it the live disk's `/dev/disk/by-uuid` link, and offered it to btrfs, RAID and LVM. The package's rules now turn
probing off for those loop devices, and for devices of a served moment. They had to move before `60-persistent-storage.rules`.

## Tests

`tests/system/test_mount.py`, and for udev `test_a_past_moment_never_passes_for_the_live_disk` in a guest.

## Cost

A btrfs on several devices is never mounted. Before, on a machine without the live devices, it was mounted if udev happened to have scanned the other copies in time.
