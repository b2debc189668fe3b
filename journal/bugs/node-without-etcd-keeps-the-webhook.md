# A node without etcd keeps the webhook to itself

**Found by** a model reader, at `6f33089e`. **State:** open.

The first node that answers its peers calls the webhook. If it is cut off from etcd, it never learns of `webhook set` or `webhook remove`, and the others defer to it. Nothing reaches the new address, and it goes on calling the old. `webhook test` passes through another node, and `status` has no `webhook-failing`, though it names the node.

## The fix that is left

In `is_first_alive()`, a node that reaches etcd passes over one that does not, and that one yields to it.
