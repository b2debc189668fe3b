# Protection from the first write: details

Rare cases and exact rules that [the manual's page](../../docs/first-write.md) leaves out.

## The start

From `latest` nothing is copied, but each volume still records a gap of under a second, with no write in it.

`latest` can be an older moment, as when a host of a `gap` group is silent. If it would lack saved writes of these volumes, the start is refused, and names the position that gives those writes up.

If one of a splitter's disks is refused, or is still being read, `varve wait` says which volume is missing. If this host's volumes were not written after the point, other hosts' splitters may run on.

The work also goes on after a move to another host with the disk and the state directory.
If the splitter was stopped before it served the disk, give the same options again.

If the options stay on the command line:

| You then | The next start |
| --- | --- |
| Add a new volume to a group that `--from` names | Fills it if the disk is empty and the point has that volume. Otherwise protects it as it is |
| Empty or remove a disk | Refuses it, as it does without the options. To fill it again, name another point, or use an empty state directory |
| Remove a clone's disks, and delete and create its group | Makes the clone anew |
| Let a standby take the disks back | Is refused, and releases nothing |

The ranges that were written after the point are copied inside a gap. If they come to at most 256 MiB,
the start waits up to 5 s for that gap to close, so that the first write is in a point.

A bookmark keeps the point during a fill or a check. If it ends badly, `varve status` shows `host-trouble` until an administrator unpins that bookmark.

## A check

A standby's disk is checked like any other, since it may have rotted. `varve wait --checked` exits with 4 if a range differs.

| What happens | The check |
| --- | --- |
| The cluster or the store is out of reach, or lacks part of the point | Waits. So do reads of unchecked ranges, even in a `gap` group, after a [bypass](../../docs/overload.md#bypass), or once the volume is retired. After a crash, a start waits for the cluster |
| The state directory takes no writes | Waits. So do writes to ranges that are unchecked, or were a moment ago |
| Its map in the state directory is lost, or the disk was changed while no splitter ran | Ends. The next start takes the disk only if [all of it equals `latest`](../../docs/primaries.md), or with `--supersede` |
| The group is deleted | Ends, since the point is gone. The disk is served as it is |

| To | Do this |
| --- | --- |
| Mend a disk that differs | Stop its splitter, run `varve restore GROUP@latest --onto VOLUME=PATH`, and start with the `--from` that this prints |
| Abandon the check, and use the disk as it is | Restart the splitter with the `--supersede TIME` that its log names, in place of `--from`. What was unchecked is copied inside a gap. Without the cluster, only a `gap` group's or a retired volume starts |

It downloads checksums, and data where history has none.

## A fill

A write waits for the store only if it replaces the disk's [last mark](../../docs/design/origins.md#the-marks), as a discard of the whole disk does. Those marks also make any other splitter refuse a half-filled disk, or a copy of it.
No option lets a fill overwrite data, since a service would carry that option into its next start.

| What happens | The fill |
| --- | --- |
| Another program writes where the fill has yet to | Leaves those bytes as they are, and `varve status` shows the trouble. Reads there fail until a client overwrites them |
| A write was cut short, and its range holds bytes that are not the point's | Saves them in the state directory, as `GROUP@VOLUME.pending-kept-OFFSET-SUM`, and fills the range. Delete such files unless another program has written the disk |
| You abandon it | Unpin its bookmark. Another fill of that volume on that host does so itself, once it is served |

A source's splitter may yet report a gap over a recent point: for a minute if it runs, and otherwise at its next start. So long, a pin `filled-ID` takes the fill's place. It does not keep the source from being deleted, and goes when the clone is.

| Situation | What happens |
| --- | --- |
| The store or the cluster is unreachable | The fill waits, and so do reads of missing ranges. A start waits for the cluster, even in a `gap` group |
| The disk or the state directory is full | The fill waits. Reads and writes of missing ranges fail |
| Part of the point is damaged in the store | The rest is filled. Reads of that part fail until it is healed or overwritten |
| The state directory is lost, or the disk was changed while no splitter ran | The disk is refused, even with `--supersede`. Fill another from `latest`. Keep this one if it took writes in a gap |
| The point later turns out to be in a gap | The fill goes on, but the disk may lack writes. `varve wait --filled` exits with 4 |
| You shrink the volume, or delete the group | That is refused until the fill ends |

## A clone

If all of the splitter's volumes are in one group, `test=` may be left out of `--from`.
A splitter resolves a point once for all of its volumes, and refuses one whose bookmark has changed since. If it takes only some of the source's, it refuses such a point, and names a position to give each splitter. The same holds for a group's own fill from `-1h`, and from a `latest` that lies before a gap.

Data that lies in compacted packs is stored again for a clone. Once a host's `fill-` bookmark is deleted, its reads of what it still lacks wait until it is given the point again.

`--finish-fill` asks at a terminal if nothing shows that a path still leads to the same disk.

The source may be deleted once the fill has ended.

## A fill that 0.3.0 began

This is an upgrade step. If an old `serve --fill` has logged `filled`, protect its disks with `--supersede`. If not, stop it, and name its state folder and the same paths:

```sh
varve protect --state /var/lib/varve/splitter --listen unix:/run/varve/nbd.sock \
      --finish-fill /var/lib/fill --supersede TIME shop/data=/dev/vg0/data
```

A first try without `--supersede` prints the time. The clients' writes stay, the rest is filled, and the disk is copied inside a gap.
Once it serves, remove both options. Unpin the old `fill-` bookmark when the fill has ended.
