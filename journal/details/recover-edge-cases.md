# Recovery's edge cases: details

Rare cases and exact rules that [the manual's page](../../docs/recover.md) leaves out.

## While etcd is down

Shipped moments have a warning, since a write by another program that was found lately would be unknown.
While etcd is down, a moment that is not shipped is exact once every host has been heard after it, which takes about a second. A group that has shipped nothing is refused then, since its name may have gone to another.

## Rollbacks

A rollback's target stays retained until the splitters have finished. If the store takes no writes, the command exits with 3.
If a volume of the point has been retired since, the command asks first. If it has been retired and added again, the rollback is refused. A block device that has grown since keeps its size, with zeros beyond the point's end.

| What happens | The result | What to do |
| --- | --- | --- |
| The job's node dies | Another takes the job over after about 6 s. If none can for ten minutes, a rollback that has not begun is given up | |
| You delete the group, or retire a volume that its splitter is rolling back | That is refused | Wait for the rollback, or stop that splitter and retire its volume |
| A host returns with another primary, or without its state directory | That primary stays as it is, and is copied in full. The other volumes wait | Roll back again |
| The cluster loses the decision | If no volume has changed, nothing does. One volume alone finishes, unless the target was lost too. Several wait | Roll back again |

A rollback needs etcd and the store, and takes two steps before it changes anything:

1. It finishes any pending [comparison](../../docs/primaries.md#comparing-a-primary-with-its-history), so that another program's writes are undone too. A splitter without root always compares. If a program has the primary open for writing, the rollback is refused.
2. It waits for the group's writes to ship, and reads back all that it will overwrite, so that you can undo it. If some is damaged, it exits with 6: run `varve verify GROUP --repair`. `--no-undo-check` skips this step.

No volume is served until all have gone back. History holds the state before and the state after, never a mix.
Volumes that were added after the point stay as they are. One that has been retired since comes back only with `restore`.

| Situation | What to do |
| --- | --- |
| You interrupt the command | Nothing. The rollback is cancelled, unless it has begun to change volumes. The command says which |
| The command is killed, or its node dies | The job goes on. Use `varve job list`, then `job wait` or `job cancel` |
| The host returns with another primary or no state directory, or the cluster has lost its record of the rollback | Roll back again |
| The host returns half rolled back, after its volume was retired | Restore a point onto its primary, and add `--supersede` |

## Another disk

A file is also known by its btrfs subvolume.

| Situation | What happens |
| --- | --- |
| The comparison | Reads the disk once, but for its holes, and downloads checksums, and [data that has none](../../docs/first-write.md#a-disk-that-holds-the-point). It waits for the cluster and the store, even in a `gap` group. A block device may be longer than the point |
| `--from` is left on the command line | Later starts with that state directory ignore it, whichever disk they find. To have the same claim checked again, use an empty state directory |
| The volume has been retired since that point | `--from` is refused, since a host may read only the history of its present volumes. The refusal says what to give instead, and `restore` prints its command without one for that volume |

Varve knows a file by its inode and birth time, and a device by its serial number or UUID, whatever its path.
A disk without those is recognised only while it is found as it was left. These cases add to [the usual ones](../../docs/recover.md#protecting-another-disk):

| Situation | What happens |
| --- | --- |
| Only some volumes were restored | Give `--from GROUP/VOLUME@POINT` for each |
| `--supersede` is left on the command line | It applies to every volume of the host that has not been written since its time |
| The point's data has expired, or is damaged | The disk is refused. Use `--supersede` |
| The volume has been retired since that point | `--from` is refused, and the refusal says what to give instead |
| The state directory is lost | The disk counts as another. After a crash it may differ from `latest`, and then needs `--supersede` |
| The host is a clone or a snapshot that lacks only [about 0.1 s of writes](../../docs/limits.md#by-design) | If the original is silent, this looks like a power cut, and the disk is served. Earlier moments keep those writes |

## Restores of many groups

| Situation | What happens |
| --- | --- |
| It is interrupted, or some failed | Run it again. It leaves whole groups as they are, and the others go on where they stopped. `latest` and `-15m` keep the times that they had when a group was begun, with a warning, for as long as its images are there. Whole images of another moment, as of a bookmark that was made again, are refused |
| The room does not do for all | The earlier groups get it |
| Groups share data | It is fetched once, and kept in [scratch](#mounts-and-scratch) for the later groups. Scratch takes at most a quarter of the free room, and at most half of what will be left after the images. Past that it may be fetched twice |
| `--all` meets a group that was deleted, or never had a volume | It is left out, with a warning. From the store alone, a group counts as deleted once `group delete` has succeeded, or else after the next collection |

A time or `-15m` in `--at` is one instant for all groups. `latest` and bookmarks are each group's own.

If some groups fail, the command lists them, and exits with the code of the first. Run it again to finish them: it resumes each group at the moment that it began with.
Leave out any group whose images you have since written to, or that group fails.

With `--json`, each entry of `groups` has `restored`, and either `time`, `position`, `volumes` and `protect`, or `error` and `exit_code`.

## Mounts and scratch

Of a disk that has partitions, only those are mounted. A hybrid ISO image takes the number of the one that covers its start.

A restore keeps scratch under half of what its images will leave free. With little room, scratch is compressed, which is slower.
It also holds the list of a long backlog of unshipped writes, and for `restore` those writes themselves.

A btrfs is shown from its top, so each subvolume is a folder. A partition that the kernel cannot mount is reported and left out.
So is a file system that spans devices, since the kernel would complete it with the live ones: use `serve --writable` on a machine that does not have those.
The exception is ext4 with its journal on another volume of the group, which is mounted.

Scratch goes to `--scratch`. The default is beside the images for `restore --to`, and otherwise `$TMPDIR` or `/var/tmp`.
It takes at most half of the free room. With less than about 1.5 times the volume's stored size, reading a database can be very slow.

`diff` compares about 30 times `--cache` of changed data in one round, and a further round may fetch the same data again. Raise `--cache` for a large one.

## Reading a moment

| Situation | What happens |
| --- | --- |
| The moment is due to expire | A command that reads through the cluster keeps it. One that reads the store alone fails with 5 |
| A gap is found around the moment while it is read | `restore` fails with 4. `serve` and `mount` give I/O errors from then on |
| The group has no leader | Shipped moments still restore. If etcd is down too, they have a warning |
