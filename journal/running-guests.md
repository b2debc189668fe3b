# Protecting a guest that runs

## The problem

A guest's disk came under protection by eight steps of the manual, which needed its space twice. A model tester who followed them found two traps. While the disk was being mirrored its group said `protected`, and a bookmark restored, with exit code 0, to an image that `e2fsck` could not check. And after the guest had moved off the volume, the group still said `protected`.

## How a disk gets onto a volume

The first three rows are that tester's trials, one run each, with a disk of 1 GiB on a heavily loaded machine.

| Option | Result |
| --- | --- |
| Mirror the disk into an empty volume, through QEMU's monitor | 7.5 s, and the guest waited 374 ms. It needs the space twice |
| Overlay, swap its backing with `blockdev-reopen`, and commit, all through the monitor | 6.1 s and 10 MB, and the guest waited 192 ms. But libvirt's record of the disk would be wrong, and a restart would undo it |
| `virsh blockcopy --pivot` | libvirt's stored definition follows. It is a mirror again |
| Overlay, then `blockcopy --shallow --reuse-external` into the volume, whose primary is the file below the overlay | Chosen. It is in place, and libvirt knows of every step. The way out is the same copy into a second overlay that lies on the file, and then a commit |

A disk that is not raw was at first mirrored straight into its volume. With 200 MB of data, and a lab's small journals, a guest's write then waited 3.5 s behind the copy, which the cluster takes for live writes and no `--copy-rate` limits. It is now converted to a local raw file first, and that goes the usual way. The longest wait fell to 138 ms, and there is one path less.

## Measured

The guest was one sector of code that reads, checks and writes with no pause, one request at a time. The times are single runs of the development build, on 32 cores that other work held at a load of about 75. It made 70 to 110 writes a second, and with no command running its longest wait was 23 to 30 ms. No guest with an operating system, or with a deep queue, was timed.

| Disk | `vm protect` | Longest wait | `vm release` | Longest wait |
| --- | --- | --- | --- | --- |
| Raw, 8 MiB | 2.0 s | 97 ms | 2.3 s | 52 ms |
| Raw, 1 TiB, with 200 MB of data | 3.2 s | 60 ms | 2.0 s | 56 ms |
| A loop device, 64 MiB | 2.3 s | 47 ms | 2.3 s | 47 ms |
| qcow2, 8 MiB | 2.9 s | 56 ms | 2.3 s | 41 ms |
| qcow2, 20 GiB, with 200 MB of data | 2.9 s | 117 ms | 2.7 s | 108 ms |

A kill and a restart of the splitter made a request wait 1.03 to 1.07 s, which misses the aim of 1 s. QEMU pauses for a second after its first try to connect again.

## A wrong guess: synchronous writes

QEMU switches only at a moment when its copy lacks nothing, which a busy guest may never allow. `--synchronous-writes` sends each write to both sides, so every copy had it at first. The tests that kill at each step found two faults of QEMU 7.2 with it.

- **Zeros on the guest's disk,** in two runs of two. On the way out the destination is a qcow2 overlay, which libvirt puts on its backing only at the switch. A write of one sector allocates a cluster there, and QEMU pads it with zeros. The background copy moves whole clusters.
- **A crash of QEMU,** with a corrupt heap, when the splitter was killed just after such a copy had begun. A guest that rests between writes survived 25 tries, and one that does not rest crashed at the first. Without the option it survived 12 of 12.

| Instead | Verdict |
| --- | --- |
| Wait for a quiet moment | It may never come |
| Pause the guest for the switch | A kill of the command would leave it paused |
| Limit its writes, in steps, once the copy has gained nothing for 2 s | Chosen. A kill leaves it slow but running. The limit has a name of ours, so the next command finds it and takes it off |

With the splitter stopped for 12 ms in every 14, two moves took 6.5 and 8.5 s, and one of them set the first limit.

## How the guest reaches the volume

| Option | Verdict |
| --- | --- |
| An NBD disk in the definition | libvirt 9.0 cannot set QEMU's `reconnect-delay`, so a splitter's restart gives I/O errors. And a confined QEMU would need the splitter's socket, with every volume on it |
| The kernel's device, through `varve attach` | Chosen under the package's units. libvirt labels it as any block disk |
| An NBD disk, and a second connection that does wait, swapped in through the monitor | Chosen elsewhere, as in a container or a user's session. It must be done again after each start of the guest, which the splitter sees as a new connection |
| A FUSE export or a relay for each disk | One more process whose death fails the guest's I/O, and that something must start |

The device was run once inside an emulated Debian 12 host, with the package, systemd and libvirt's own user, and without AppArmor. A second run, at twice the load, failed at the release: the splitter's look at the guest held the lock for over the 30 s that the command waited. It now waits 90 s, which was not run there. The definition also asks for `<reconnect>`, which libvirt 9.2 and later should keep, and the swap is then left out. No such libvirt was run.

## No point before the switch

The log needed nothing new. A volume has no point until its splitter says that its copy has ended, so a held volume does not say that. To hold one that has points opens a gap.

## No record of the move

A file of steps would have to agree with libvirt's own state after a kill between any two. The commands read that state instead. A disk is in one of four places, each of which has a next step in both directions.

Three ways to lose or mislabel a moving guest's writes were found later, and changed when volumes are held and overlays deleted: [a half-released guest](bugs/half-released-guest-has-exact-points.md), [a half-filled disk](bugs/release-puts-a-guest-on-a-half-filled-disk.md) and [a detached one](bugs/vm-commands-delete-an-overlay-that-has-writes.md).
