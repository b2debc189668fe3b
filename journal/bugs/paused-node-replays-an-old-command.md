# A paused node carries out an old command later

**Found by** a model tester of the core. **State:** fixed.

## How it showed

`bookmark unpin` asked its question, and the leader was paused meanwhile. The request went into that node's socket, the command tried the next leader, and exited with 0. The administrator pinned the bookmark again.
Twenty seconds later the node went on, and unpinned it. The next collection deleted the moment. `group set --keep-all 1s`, taken back, did the same to all history.

## Cause

"Safe to repeat" was taken to mean that running a request twice in a row changes nothing. A copy can also run after a later command. Pinning had no guard, and `group set` compared the policy's value, which A, B, A passes.
Creating a group, draining or removing a node, and revoking a name had the same flaw. A cut link holds a request just as a paused node does.

## Options

| Option | Why not |
| --- | --- |
| Drop a request whose caller has hung up, or that is older than some seconds | The pause can also fall between that check and the commit, a window as long as the one that it closes. Age needs the clocks to agree |
| Name the revision of the object that the command saw | A later command that changes nothing leaves the revision alone, and `pin` after an `unpin` that timed out is just such a one. A deleted key has none |
| Keep each request's token, as deleting a bookmark does | It stops a second copy, but not the only copy of a command that timed out |
| One key for all commands | Parallel scripts would keep ending each other's warrants |

## Fix

A command takes a *warrant*: it writes a key of etcd, and sends that revision with its request. The node's commit expects it. The command writes the key again before it reports success, and any later command on that subject does so first.
So etcd itself refuses the late copy. Subjects share 256 keys by a hash, and a live command that loses its warrant takes another.

An operator's `pin` took none at first, [which was wrong](interrupted-unpin-undoes-an-operators-pin.md).
Requests that go through the log were already safe, since a deposed leader cannot commit. `gc --accept-loss` and `group accept-loss` name exactly what they give up.

## Tests

`Warrants.*` hold a node just before its commit. `test_an_unpin_that_was_taken_back_is_not_repeated` pauses a real one.

## Cost

Two more writes to etcd for each such command, and a new kind of key. If a command times out and no other follows, its request may still take effect, as its exit code says.
