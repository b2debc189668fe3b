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

## A note that lands late

At first each note replaced the last, under one key. A write that had timed out could land over a newer note, and hide a loss between the two. A bucket that refuses overwrites took only the first note, and every later restore without etcd was refused.

| Option | Verdict |
| --- | --- |
| Read the note back | The older one can land after that |
| A new key for each note, found by listing | Listings may be late |
| Numbered keys for the group, found by probing | A dead leader's write can land on the number that its successor has taken |
| Numbered keys for each epoch | Built |

An epoch has one leader, so its notes have one writer. That repeats a failed note, with the same content, before it begins the next, so the numbers have no hole, and what lands late changes nothing. A restart lists the epochs
whose records it may have lost, and the last note of each is found by doubling and halving. The one key of earlier releases is still read.

## Tests

`WithoutEtcd.*`.

## Cost

A few reads of the store and one write to etcd for each group after a restart of all its copies. While etcd is down, each look of a reader at the unshipped log leaves an object of about 100 bytes. These stay: a deletion could land late too.
The placement has two new fields.
