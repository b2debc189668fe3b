# A node dies while etcd is down

**State:** modelled, and not built. Such a node's groups wait until etcd is back, or go on inside a gap if their policy allows that.

## The problem

A model tester stopped etcd and killed one of twelve nodes. A quarter of the groups waited for etcd, since only its compare-and-set chooses a log's next epoch.

## What no design can have

Today one running copy and etcd are enough to go on, whoever else is dead. That is what survives the loss of a rack. Suppose that a copy could also go on without etcd and without the other copy, with the help of some other nodes.
Cut those nodes and the first copy off from the rest. To them, etcd is down and the second copy is dead, so they save writes. To the second copy they are dead, so it opens an epoch through etcd, without those writes.
Timers do not help, since each side sees just what it would see after the real failure, for as long as the cut lasts.

So any way to go on without etcd makes a recovery through etcd depend on one more witness.

## What the model shows

`models/successor.pml` has the smallest such way. The placement names one spare. Either holder may seal its copy and go on with the spare, which joins only one of them. etcd may be down for any nodes at any time.

| Rule | Result |
| --- | --- |
| A recovery hears the spare, or both holders, and believes only nodes that have not restarted | No acknowledged write is lost, with three restarts on old or empty disks (74,346 states) |
| It seals one holder, as today | Loses writes, with no fault but a partition |
| Each holder has a spare of its own, as two racks would need | Both successors save writes |
| A spare that has restarted joins, or is believed | Loses writes after one old disk |
| The first rule, and one node goes back with its memory | Loses writes. The model has no [late hearing of copies](../docs/design/log.md#a-copy-that-was-silent), which would have to learn of the successor |

So a safe way exists for kills, partitions and old disks. The model has only the choice of the epoch: no records, notes or vouches.

## Why it was not built

| Way | Its price |
| --- | --- |
| A spare in every placement | With etcd well, a group would wait if its spare and one holder are down together. That is three pairs of nodes for each group, not one, and undoes [the copysets](copysets.md). With two racks, the spare shares one with a holder, so the loss of a rack would stop half of the groups |
| The two holders agree on a spare only once etcd is missed | Ordinary failovers stay as they are, so this is the one to build. It does not cover a death that takes etcd's quorum with it |
| The holders take a refused connection for proof of death | A firewall says the same, and a power cut says nothing |

The second needs the spare in the log and the successor's placement on disk, both new formats. The successor cannot read etcd's note, so it cannot tell that it has gone back past moments that were called exact.
The swap that follows must then find that out, and merge the releases, attachments and vouches that etcd took meanwhile. Each of those has been the cause of a lost write or a wrong answer.
What it would gain is time in a double failure, in which nothing is lost today. It did not fit in with enough testing.

[A move at the start of an outage](bugs/move-at-the-start-of-an-etcd-outage-stops-writes.md) waits for the same cure.
