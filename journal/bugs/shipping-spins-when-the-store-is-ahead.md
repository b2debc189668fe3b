# Shipping spun on a node that had less than the store

Found by the simulator: seeds 5226 and 702213 at `aa796c99`.

## How it showed

Every node went back to a snapshot with its memory. Before the leader had found that out from etcd, two callers waited for shipping, and simulated time stopped. A real node would have spun.

## Cause

`wait_shipped` took "all is shipped" to mean that the store's position equals the log's. The store was ahead, so each waiter hurried the shipper, which had nothing to take. Hurrying wakes the other waiter, which hurried it again.

## Fix

All is shipped when the store has at least as much. We did not also let the leader conclude that it has gone back: its note in etcd does that, within etcd's timeout, and a store can be ahead of a restored etcd too, where a new epoch would cure nothing.

## Test

`Prefix.WaitsEndOnALeaderThatHasLessThanTheStore` never ends without the fix. Seed 702213 runs as before up to the instant at which it stopped, and then passes.
