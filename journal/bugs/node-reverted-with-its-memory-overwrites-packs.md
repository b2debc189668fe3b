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

## Two packs of one name in the caches

Seeds 3994, 5538 and 6562 failed at b186e667. The rule above keeps a name to one content in the store, but a pack is built before its upload is claimed. By then the node may have fetched
its other self's pack of that name, from the store or as a peer's slices. The reducer took a name to mean one frame in two places.

| Seed | How it showed | The cause | The rule now |
| --- | --- | --- | --- |
| 3994 | A group was never shipped again | The frame cache held both frames, and its map by name only the newer. After each refused commit `forget()` missed the older, and the next batch leaned on it again | A frame that enters the cache puts its namesake out |
| 5538, 6562 | A committed pack's steps were malformed, so data was lost | A frame of the *new* writer copied from both, and listed one base, with the length of the first that it met. Its commit was refused, rightly. The next try copied from that frame's own literals, which is lawful, but the frame could not be decoded | A copy whose home is not the base that the frame lists under that name is stored as literals |

The judge was right in all three. We first expected the cache's rule to mend them all, but slices have no entry in its map. With that rule alone, only 3994 passed.
`ReducerTest.ForgettingANameForgetsEveryPackThatHadIt` and `DiskCacheTest.AFrameThatMeetsTwoPacksOfOneNameIsWellFormed` fail without them. They add a comparison for each copy, and a look-up for each frame. That was not timed.

## What is left

Found by reading, beside those seeds. No seed has shown it, and `KnownIssue.NodeRevertedWithItsMemoryOverwritesPacks` does. A pack's slices go to the disk cache before its upload is claimed, and are trusted
once a pack of that name is known to be stored. Fetching the other self's pack makes that known. Retiring the writer ends the danger, and usually follows at once. But if the node dies first, nobody retires it:
after the restart new writes copy from the slices, and name a pack that has other bytes. Reading them fails. By reading, a peer that is lent such slices and commits before the retirement fares the same.

| Option | |
| --- | --- |
| Keep a pack's slices in memory until it is announced | It closes both cases and changes no format. It needs a bound on that memory, and the disk cache would no longer serve while uploads wait. Not built, since neither cost was measured |
| Claim a pack's name before its slices are cut | A write to etcd while the matcher is held, and no slices while etcd is down |
| Doubt "stored" while this process is building that name | It does not outlast the restart |
