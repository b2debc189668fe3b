# A paused node replays a host's old announcement

**Found by** a model, by reading, beside [a replayed drill](paused-node-replays-a-passed-drill.md). **State:** fixed.

## How it showed

It has not been seen. An announcement would wait in a paused node's socket, and land after a newer one.

## Cause

`record`, in `node/admin/host_register.cc`, overwrites the host's entry with no condition.

## Fix

An announcement names the revision of the host's entry that it replaces, and etcd takes it only over that one. A splitter that names another is told the present one, and sends its present state again. A request that was held up has nobody to do that for it.

A warrant would have cost two more writes to etcd for each, and a counter would not have ordered two processes.

## Test

`Warrants.ALateAnnouncementUndoesNoLaterOne` holds the request just before its commit. Three cases that paused each node in turn had not shown it.
