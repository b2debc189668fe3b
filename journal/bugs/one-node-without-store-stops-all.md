# One node without the store or etcd stopped every group

Found by a model tester in the first check of the promises.

## How it showed

One node of three lost its way to the store, or to etcd, and led only a quiet group. It answered pings, so it kept the group, which never shipped.
That group's few records were in every segment of its follower's journal, which was then never freed. In one run all 12 groups of the cluster stopped.

## The causes

There were two, and each is enough. A node counted as well if it answered. And a segment is freed only as a whole, so a group that writes
20 KB/s held as much room as all the others wrote.

## Moving the group

| Option | Verdict |
| --- | --- |
| A leader that cannot ship steps down | In an outage of the store every log would move for ever |
| A follower takes over if it has met no error itself | An idle follower has met none in any outage. Both copies may also lack the store |
| The leader hands over to a node that has proved that it gets through | Built (`relief.h`) |

Each side needs 10 s of evidence. That is longer than a node takes to notice the end of an outage, so no log moves then either. An idle node is asked to
make small writes for the proof. For etcd, the proof is that a watch is open, which costs no call. The old leader may stay a copy.

## Containing a group that is stuck for any other reason

| Option | Verdict |
| --- | --- |
| Segments for each group | A sync for each group, in place of one for all |
| Copy a sparse segment's live records to the head | Built (`compactor.h`), with the entries that repair already uses, so the format is the same |
| A fixed share of the journal for each group | One busy group could no longer use a whole journal in an outage |
| Stop a group that holds a quarter of a journal and has shipped nothing for 20 s while others have | Built. It stops at 60% full, where the others would be slowed |

The first compactor copied each stretch by itself, and read 512 KiB for each. Copies fell between fresh records, so every round cut the stream
into more parts, and the journal filled all the same. Parts that meet are now joined.

## Draining such a node

A node without etcd cannot learn that its copies are spent, so it never reported itself empty. Passing placements on to it from other nodes was rejected: it would drop records on the word of a peer.
`node drain` now has another node read in etcd whether any open epoch or unreleased span names it.

## Tests

`JournalRoom.ALeaderThatAloneLacksTheStoreHandsItsGroupOver`, `Fitness.ALeaderThatAloneLacksEtcdHandsItsLogOver`, `Fitness.AGroupThatShipsNothingStopsNoOther` and
`JournalCompaction.*`. Two more show that an outage which all nodes share moves nothing. `test_a_node_without_etcd_is_drained` is for the drain.

## Cost

A journal over 40% full writes again the records of segments that are under half live and have not changed for 2 s: at worst as much as it frees.
A group that is left behind waits sooner than it did.
