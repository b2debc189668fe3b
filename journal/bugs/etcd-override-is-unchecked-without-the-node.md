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

## What is left

Changes that no returning node has seen: all the lost ones were made in the last second, or while the other nodes were down. If the newest mark's owner returns on an old disk and writes first, it can also cover the loss.

In the case, the other nodes are down from before the change. Every disk that returns, and the bucket, are then byte for byte as if it had never been made. So only refusing every `start-without-missing` would catch it. Nobody else has checked that argument.

## Tests

`test_a_node_misses_the_change_of_one_that_is_gone_and_status_says_so`. `tests/known_issues/loss/etcd-override-is-unchecked-without-the-node.py` shows what is left.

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

Nor does it cover a node that used the change in its last second. Noting a revision before using it would mend that, as the proof grants. The row keeps those two.
