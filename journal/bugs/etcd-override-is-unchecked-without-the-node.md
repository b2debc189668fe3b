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
