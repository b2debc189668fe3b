# A paused node replays a host's old announcement

**Found by** a model, by reading, beside [a replayed drill](paused-node-replays-a-passed-drill.md). **State:** open.

## How it showed

It has not been seen. An announcement would wait in a paused node's socket, and land after a newer one.

## Cause

`record`, in `node/admin/host_register.cc`, overwrites the host's entry with no condition.

## What was tried

No fix has been tried.

## Test

None. Three cases paused each node in turn while a splitter had news, and none showed it in `host list`. Why is not known.
