# Recovery's edge cases: details

Rare cases and exact rules that [the manual's page](../../docs/recover-edge-cases.md) leaves out.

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

## Another disk

A file is also known by its btrfs subvolume.

| Situation | What happens |
| --- | --- |
| The comparison | Reads the disk once, but for its holes, and downloads checksums, and [data that has none](../../docs/first-write.md#a-disk-that-holds-the-point). It waits for the cluster and the store, even in a `gap` group. A block device may be longer than the point |
| `--from` is left on the command line | Later starts with that state directory ignore it, whichever disk they find. To have the same claim checked again, use an empty state directory |
| The volume has been retired since that point | `--from` is refused, since a host may read only the history of its present volumes. The refusal says what to give instead, and `restore` prints its command without one for that volume |

## Restores of many groups

| Situation | What happens |
| --- | --- |
| It is interrupted, or some failed | Run it again. It leaves whole groups as they are, and the others go on where they stopped. `latest` and `-15m` keep the times that they had when a group was begun, with a warning, for as long as its images are there. Whole images of another moment, as of a bookmark that was made again, are refused |
| The room does not do for all | The earlier groups get it |
| Groups share data | It is fetched once, and kept in [scratch](../../docs/recover-edge-cases.md#scratch) for the later groups. Scratch takes at most a quarter of the free room, and at most half of what will be left after the images. Past that it may be fetched twice |
| `--all` meets a group that was deleted, or never had a volume | It is left out, with a warning. From the store alone, a group counts as deleted once `group delete` has succeeded, or else after the next collection |

## Mounts and scratch

Of a disk that has partitions, only those are mounted. A hybrid ISO image takes the number of the one that covers its start.

A restore keeps scratch under half of what its images will leave free. With little room, scratch is compressed, which is slower.
It also holds the list of a long backlog of unshipped writes, and for `restore` those writes themselves.
