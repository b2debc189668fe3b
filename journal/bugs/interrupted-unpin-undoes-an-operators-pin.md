# An interrupted unpin could undo an operator's later pin

Found by a model tester of the operator's tools.

## How it showed

A paused node held an administrator's `unpin`, and the command was interrupted. An operator pinned the bookmark, with exit code 0. The node then carried out the unpin. `bookmark delete` had no [warrant](paused-node-replays-an-old-command.md) either.

## Cause

Operators could take no warrant, since its key might be that of their own revocation. So their pin ended none.

## Options

| Option | |
| --- | --- |
| Have each pin write the list, even if nothing changes | A request that waits in a socket reads the list afterwards |
| Let the node end the warrant for the operator | It is the same key, so they could still hold up a revocation |
| **Give bookmarks 256 keys of their own, which operators may write** | Built. `pin`, `unpin` and `delete` all take one |

It costs two more writes to etcd for an operator's pin and for a deletion. `Warrants.AnOperatorEndsAnUnpinButNoOtherWarrant` and `Warrants.ALateDeletionOrDrillChangesNothing`.
