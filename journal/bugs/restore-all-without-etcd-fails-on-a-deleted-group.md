# Without etcd, `restore --all` failed on a deleted group

**Found by** a model tester of the hosts' side. **State:** fixed.

## How it showed

A group was deleted, and etcd went down. `restore --all` restored every live group, waited for the deleted one, and exited with 3. A first mending left that for when a node was silent too.

## Cause

The fix of [restore-all-leaves-out-a-group](restore-all-leaves-out-a-group.md) adds the bucket's list of groups, since a silent node may be the only one that has heard of a new group. The bucket learns of a deletion
only at the next collection. Without etcd a node cannot say that an unknown name does not exist, so it says that it cannot tell.

## Fix

We had called that doubt real. It is not: a deleted group keeps its placement, marked as deleted, and every node mirrors the placements.

| Option | Verdict |
| --- | --- |
| Leave out what no answering node lists | Brings the first bug back |
| Write the deletion to the bucket at once | A deletion would need the store, or be lost in its outage |
| Ask the nodes for the deletions that they know of, by name | A silent node may know of a new group with that name |
| The same by id, compared with the bucket's newest catalogue of that name | Built |

An id is never used again, so one node's word is final. It also overrules a node that still lists the group because it lost etcd earlier. A name that has no catalogue has nothing to restore, and goes by the name.

## Test

`test_all_leaves_out_a_deleted_group_while_etcd_and_a_node_are_down`.

## Cost

Without etcd, one more call to each node. If one is silent, the catalogues of the names that no node lists are read.
