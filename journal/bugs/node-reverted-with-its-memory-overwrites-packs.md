# A node that went back with its memory overwrote objects

Found by a first group of model testers and reviewers of 0.2.0, and shown with QEMU by a model tester of the core.

## How it showed

A node's virtual machine was put back to a snapshot with its memory. It drew the ids that it had drawn after the snapshot, and its PUTs replaced committed packs and segments. A pinned
bookmark was then "restored and verified" with other bytes, since the new segment had the new checksums.

## The cause

An id was unique only because a counter in memory never went back. A new writer's id came from a random generator, which goes back too.

## Options

| Option | |
| --- | --- |
| Lease ranges of ids from etcd | The snapshot has the rest of its lease |
| A conditional PUT, or a look before each | Not every store has the first. Neither sees a pack that was hollowed to another key, and the look costs a round trip |
| Check at the commit | The PUT has done its harm by then |
| A checksum in each reference | It turns wrong bytes into damage, but the data is still lost. Not built |
| **Move a key in etcd between fixing an object's content and sending it** | A snapshot from before that fails the comparison. One from after it sends the same bytes |

The key's value is a running digest of all that the process has asked to store. A counter would not do: after a revert the first reply from etcd is usually lost with its connection, and
"one more than I remember" could then be mine or my other self's. On any other value the node retires its writers, so commits that name them are refused and made again, and skips their uploads. A new writer's id
is mixed with etcd's generation of the condemned list.

## The test

`ObjectIds.ANodeReplacesNoObjectThatItStoredAndHasForgotten` plants what the other self would have left, since a simulated process cannot be copied. `ALostReplyOfEtcdIsNotTakenForThat` guards the other side.

## The cost

One small write to etcd before each upload, shared by those that wait together, and a checksum of each pack. Packs are no longer uploaded while etcd is down; they could not be committed then anyway.
After a revert, new writes do not copy from that process's earlier packs. There is one new key for each node. A collector's ledger keys are still only random.

## A hollowed pack

The simulator later took a collector back to just after it was allotted a pack's next version. It only read the allotment before its upload, so it stored that version a second time, sealed with other nonces.
It now moves the allotment's key between fixing the content and sending it, by the rule above. That is one write to etcd in place of one read.
