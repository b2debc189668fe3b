# `restore --all` leaves out a group

**Found by** a model tester of the operator's tools. **State:** fixed.

## How it showed

One node had lost its link to etcd, and a group was created and shipped meanwhile. Whenever that node answered first, `restore --all` restored "1 of 1 groups" and exited with 0.

## Cause

A node without etcd gives its inventory from memory, and says so. The command ignored that, and so did `give-up`.

## Fix

Both take the inventory as `status` [now does](status-blames-etcd-for-one-nodes-link.md), from a node that reaches etcd. If none does, `restore --all` takes what all nodes remember, and adds the bucket's list only if one of them is silent.
The first fix always added that list. A tester showed that it then waited for a deleted group, and exited with 3: the bucket learns of a deletion only at the next collection. With a silent node that [needed a fix of its own](restore-all-without-etcd-fails-on-a-deleted-group.md).
Refusing without etcd was simpler, but that is just when a restore of everything is likely.

## Test

`test_all_has_the_groups_that_a_node_without_etcd_has_not_heard_of`.

## Cost

Without etcd it starts 3.5 s later.
