# A standby: rarer cases

[The manual's page](../../docs/standby.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Options

An image gets its name only once its first copy has ended. A first copy that is interrupted goes on where it stopped, unless another program has written the disk since.

| Option | |
| --- | --- |
| `--once` | Catches up, [reads the disks back](../../docs/standby.md#reading-the-disks-back), prints each group's moment, and exits with the code of the first that failed |
| `--delay 1h` | Keeps the newest point that is at least so old, by this machine's clock. Damage such as ransomware then arrives an hour late. Disks that are ahead of that wait for it |
| `--once --at POINT --unproven` | Also to a moment that is not shown to be exact. No standby takes one otherwise |
| `--onto GROUP/VOLUME=PATH` | Keeps that volume on a device, or a file elsewhere. It makes the image a link, so it is needed only once. A disk that another volume in `DIR` has is refused, and so is a missing one. That stops only its own group |
| `--every 5s` | How often it asks about each group. That takes about two requests |

Give devices by a path that lasts, such as `/dev/vg0/data` or one in `/dev/disk/by-id`. A device may be larger than its volume, which keeps its size after a failover, until `varve volume resize`.

The disk cache is empty at each start. With `--drop-differences`, a disk holds no moment until its first step has ended.

An interrupted step is finished at the next start or release. One group's trouble does not stop the others.

Several standbys may share a directory, if they share no group.

## What it follows

| At the first site | The standby |
| --- | --- |
| A volume is resized | Resizes its file, or saves what a device had beyond the old end. If a device is too small, the group stays at its moment until that has grown |
| A volume is retired | Renames its image to `VOLUME.at-POSITION-ID.retired`, also if a new volume has taken the name. It deletes none. A disk of `--onto` stays the retired volume's, so the new one gets a file, and a warning says how to give it that disk |
| Its moment has expired | Reads its disks, and fetches what differs. On a device, which another machine may have written, it also [saves that](../../docs/standby.md#disks-that-hold-something-else). If only an earlier point is as old as `--delay`, it stays where it is, and says so |
| A host [never returns](../../docs/recover.md#when-a-host-never-returns) | Stays at the last exact moment. If its own is found doubtful, it goes back to that one |
| Another group takes the name, or the bucket goes back | Refuses, since the disks may now be the only copy, and goes on refusing after `varve adopt`. `--take-back` overrides that |

| If | The standby |
| --- | --- |
| A volume is added | Follows the other volumes, with a warning, until the first copy has ended. Then it copies the new one |
| A group is rolled back | Takes that as one step |
| A gap opens, a host [never returns](../../docs/recover.md#when-a-host-never-returns), or data is damaged | Stays at the last exact moment that it can reach |
| Its own moment expires, falls into a gap, or is lost when protection [starts over](../../docs/disaster.md#after-losing-the-bucket) | Reads its disks, and fetches what differs. It saves the old bytes, except for a file whose moment only expired |
| The group is deleted | Keeps the disks as they are |

## Reading back

By default the disks are read back in a pass every three and a half days. `VERIFIED`, or `verified` with `--json`, is the time since which every byte has been written, or read and found right. It claims nothing about later changes: `protect --from` checks the whole disk again.

A pass downloads checksums, about 0.2% of the disks, and [the data that has none](../../docs/design/standby.md#comparing-a-disk-with-a-moment). On a busy database that is [most of it](../../docs/performance.md#a-second-site).
`--once` reads everything by default, so give a frequent one a `--verify-within`.

## Handing over

If the cluster of `--release`'s config answers within 5 s, a volume that has been retired since gets no `--from`, and starts anew. `varve protect --from` releases nothing if it names a position that the disks are past.

After a crash in a step, unexpected bytes on a device may be the standby's own torn write. So it saves them as `VOLUME.resumed-ID.saved`, with a warning, and ends the step.

While it writes a whole SCSI or NVMe disk, or a multipath device, the standby holds a persistent reservation, so the disk refuses other machines' writes. It leaves other software's reservations alone, and takes none for a partition or a logical volume.

A device whose count a reboot has reset, or whose `queue/iostats` is 0, is handed over with a warning, and the splitter checks each range of it before the application reads that.

To follow a released or overwritten group again, run the standby once with `--take-back --once`. If it fails before it writes, each group keeps its moment, and a released one stays released.

If you forget to release, these guards stop the standby from overwriting live data:

- `varve protect --from` releases a group by itself, if it is given a path in the standby's directory.
- The standby writes no disk that is mounted, or that another program has open for writing.
- If a file's time or a device's count of writes has changed, it compares the whole disk, and stops the group if that differs. A reboot resets the count, so it costs that comparison.
- Before it writes to a device, it checks that the old bytes are those it expects.
- It holds a persistent reservation while it writes a whole SCSI, NVMe or multipath disk. A killed standby's lasts until it runs again or releases. If its machine is lost, clear the key `0x7661727665` from another, as with `sg_persist`.

Other writes are found only by [the next pass](../../docs/standby.md#reading-the-disks-back).

If a disk is missing or has changed, `--status` and `--release` fail and name it. If it was only copied or touched, start the standby again, so that it compares the disk. `varve recover` does that by itself.

## Metrics

| Metric, after `varve_standby_` | Meaning | Alert |
| --- | --- | --- |
| `lag_seconds` | The age of a group's moment, less `--delay`. It includes the cluster's lag, and grows during a gap | `VarveStandbyLagging`, over 10 minutes |
| `state` | `starting`, `following`, `failing`, `released` or `deleted` | `VarveStandbyFailing` |
| `whole` | Whether the disks hold a moment | |
| `verification_overdue_seconds` | How late the reading of the disks is | `VarveStandbyUnverified`, over a day |
| `rotten_disks_total` | How often a file had rotted | `VarveStandbyRot` |
| `moved_bytes_total` | What it has written | |
| `updated_timestamp_seconds` | When the metrics were written | `VarveStandbyDown` |

## Saved bytes

A `.saved` file has the old bytes at their own offsets. A page that could not be read holds the word `unreadable`. The `.ranges` file has a line of `OFFSET LENGTH` for each range.
