# Only the node that made a change can miss it

**Found by** a model, by reading its own [fix](etcd-override-is-unchecked.md#what-is-left). **State:** fixed in part.

## How it showed

An operator says `start-without-missing` beside an old disk of etcd. The node that made the lost change was on the machine that is gone, so no other node objects, and a group is gone in silence.

## Cause

A commit is noted only on the disk of the node that made it.

## The fix

Each node already read its own mark every second. It now lists all the marks, and notes the newest of the others' on its disk. An etcd that goes back loses its newest changes first, so that one mark is enough.

| Option | |
| --- | --- |
| A second node notes each commit before it returns | A call in every failover, and a node that runs alone has nobody to tell |
| Note the highest revision that was seen | Nodes that saw less write first, and take the revision past it |
| Watch the marks | Every commit would be sent to every node |
| **Note the newest mark of another node** | Built. Only its owner moves it, and that one is gone or refuses |

It costs each node one listing a second, with a key for each node, and at most one synced page a second.

## What that left

Changes that no returning node has seen: all the lost ones were made in the last second, or while the other nodes were down. If the newest mark's owner returns on an old disk and writes first, it can also cover the loss.

In the case, the other nodes are down from before the change. Every disk that returns, and the bucket, are then byte for byte as if it had never been made. So only refusing every `start-without-missing` would catch it. Nobody else has checked that argument.

## Tests

`test_a_node_misses_the_change_of_one_that_is_gone_and_status_says_so`.

## Why no design could mend the rest

Take three members, A, B and C. C is down, as the fault model allows, and so are all nodes but the one on A's machine. Then the power fails, and A's machine never returns.

| | First history | Second history |
| --- | --- | --- |
| 1 | A copy of B's disk is taken | The same |
| 2 | Nothing happens | The node makes a change, which A and B confirm |
| 3 | B returns on its own disk | B returns on the copy |

B, C and the other nodes are byte for byte alike in both. Writing the change to the bucket too would not part them: the store may be down, and a failover must go on without it. Nor would waiting for more nodes or members, since each is down in a way that a change must outlast.

So the change is on no disk, and no design brings it back. All that is left to choose is whether to go on, alike in both histories. The first is only a power cut and one dead machine. Varve stops in both, says that the missing member may have the last changes, and goes on only when the operator states that no disk was put back. Refusing for good would lead to [losing etcd](../../docs/operate.md#losing-etcd), which lacks the same change, and all pins and revocations besides.

A node that has seen the change, but is still down, is the same: nobody can tell it from one that is gone. When it returns, it stops the cluster. A node that saw the change in its last second has no mark of it. Noting each change before using it would make that second shorter, but not help in the histories above.

## Checked by a model reader

**It holds in part.** If the store was down or the change had only just been made, and no disk that returns has seen it, the two histories are equal. That part is now a limit. A node that is still down counts as gone.

It does not cover a working store, which the case has. Take a design in which each node copies its mark to the bucket after it commits, and a node reads those marks before it uses an etcd that was started on an operator's word.
No failover waits for the store, and the bucket then parts the two histories. If the store is down at that start, the node checks when it is back, as it does when a late node returns.

Nor does it cover a node that used the change in its last second. Noting a revision before using it would mend that, as the proof grants.

## The second fix

Both of that reader's designs are built.

**Marks in the bucket.** After a commit, a node asks each member for a read. If one has not answered in 250 ms, it stores its mark in the bucket (`node/etcd/stored_marks.h`), and deletes its last one.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| When to store a mark | After every commit; once a second; only while a member lacks it | The last. One old disk cannot lose what every member has, and once a second would be 86,400 uploads a day for each node |
| The notes of logs | | They store no mark. There are five a second, and they decide nothing unless the journals go back too |
| One key for each node, or for each mark? | | For each mark, since an older write may land late. The key holds all of it, so one listing reads every node's. It has a tag, or the store's keys would be enough to stop the cluster for good |
| Is a listing enough? | | We thought so, and the case still failed: the lab's listings are 30 s late. So the last mark's key is also the content of one object that all nodes overwrite. That one is prompt, and the listing is complete |
| When to look | At every election; after 4 s without etcd | After 4 s, and at a node's start. An operator is asked only after 5 s without a quorum, and an election must not wait for the store. The listing runs during the outage, so etcd's return seldom waits for it |
| A store that is down, or a late listing | | The node waits 2 s at most, and lists again at growing intervals. It stops the cluster when it finds out |

**A row is noted before it is used.** A node writes the key and revision of the newest row that it has read to `etcd.read`, unless a mark on its disk covers that. As after a commit, it waits up to 100 ms for the disk.
Listing the marks before each such row would need no third file, but in a large failover every node would then list them without a pause.

etcd has forgotten that row if the key is older, or if its history at that revision lacks it. The history is compacted 30 s after etcd starts, so a node that comes later sees only an older key. That is a node that was down, which the limit counts as gone.
Erasures are not noted in this way, only by the marks. A lost one brings a key back, and loses no write, pin or revocation.

`test_the_bucket_shows_a_lost_change_that_no_returning_node_has_seen` and `test_a_node_misses_a_change_that_it_read_in_its_last_instant` test them, and [the case](../../tests/known_issues/fixed/etcd-override-is-unchecked-without-the-node.py) passes.

## Checked by a model reader: the second fix

**Three remainders are outside the limit, so a narrower row is back.** The limit needs a change that no returning disk can show, and that could not have reached the store.

| Remainder | What tells the histories apart | A design that mends it |
| --- | --- | --- |
| A node read the change in its last second, the bucket missed it, and the node returns after a compaction. The key is then absent, or has been written again | Its disk has the row's key and revision. A node counts as gone only while it is down | Note the writer's mark with the row. A mark is never erased, so it can be checked at any time |
| The same, but the change was an erasure | That node had seen it, and could have noted it | The same note, for a watched or listed erasure |
| Every member had the change, and both that return have old disks, as have their nodes | The store was working, but no mark is stored while every member answers | Store a mark after each commit that matters, at most once a second |

All three are by reading.
