# A point that was served without etcd changed later

Found by a model that reviewed the code.

## How it showed

While etcd was down, a write was saved and its moment restored. Then the nodes and the host went back to snapshots from before that write. The same moment restored again, with exit 0 and other bytes.

## The cause

What a reader was given is recorded in etcd, and a recovery that ends before it opens a gap. When that record failed, the leader only logged it. With every disk put back, nothing was left that knew of the write:
to the nodes it was a power cut that lost nothing.

## The fix

| Option | Verdict |
| --- | --- |
| Warn the first reader | The second still gets other bytes |
| Refuse unshipped moments while etcd is down | Nothing ships then either, so the newest writes could not be had in the very outage in which they are wanted |
| Refuse every moment at which all copies were down | Needs no record, since a served moment always has a tick after it. But each power cut would leave a gap |
| Record it on a third node, or on the host | Those went back too |
| Record it in the store, and read that in each recovery | A site whose store is down could not take writes after a power cut |
| Record it in the store, and read that after the recovery | Built (`store_witness.h`) |

A reader needs the store anyway, so it gains no new dependence. If neither etcd nor the store takes the record, the moment is refused.

A recovery from disks lists its restart in the placement, in the swap that opens the epoch, so the duty to look survives failovers. Positions jump at a restart, so a note that lies between
its two positions can only be of lost records. Until the leader has looked, readers wait for the moments inside the restart, and for no others.

The gap covers only the restart. Opening one up to the present, as a loss that etcd knows of does, was rejected: the store may answer hours later, and all saved writes of those hours would go.
Later moments are judged as after any restart, by the splitter's word and its comparison. If the clocks are behind the note, the log's time is moved past it, and the gap reaches that far.

## Tests

`WithoutEtcd.*`.

## Cost

One read of the store and one write to etcd for each group after a restart of all its copies. While etcd is down, one small write to the store for each restore, and the object `served/ID`, which stays.
The placement has a new field.

A write to the store that timed out can land late, over a newer note. The older note then still shows the loss, unless the disks go back to just between the two.
