# Without etcd, `restore --all` left out a group that was made again

**Found by** a model tester of the core. **State:** fixed.

## How it showed

One node was cut from etcd. A group was deleted, made again and shipped, and then etcd went down. In 3 of 16 commands, `restore --all` warned that the group had been deleted, restored "1 of 1 groups" and exited with 0.

## Cause

That node [gave the old group's catalogue](node-without-etcd-calls-a-remade-group-deleted.md), which was empty, since the store had the new one's. The leader then named another id, which a reader takes for a deletion.
`--all` leaves out a group that is not found and has shown no history.

## Fix

The reader no longer takes a catalogue from a node that has missed a deletion which another knows of. And once `--all` has a catalogue, it leaves the group out only if the leader confirms that it is empty.
Passing the ids from the list of groups to the readers was the other way, but would have mended only `--all`.

## Test

`WithoutEtcd.ANodeThatMissedADeletionDoesNotHideTheGroupThatWasMadeAgain` shows the cause. The second rule has no test of its own.

## Cost

A group that has shipped nothing, and is deleted between two calls of the command, now fails it instead of being left out.
