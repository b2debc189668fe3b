# One node's fast clock erased everyone's tokens

Found by a model tester that recorded histories under faults. Fixed, but for [a narrower case](restarted-fast-node-deletes-live-tokens.md).

## How it showed

One node of three was two days ahead for a few seconds, and someone made a token through it. Another person's token, valid for a day, was then refused by every node, for good.

## Cause

A node that makes a token first deletes the expired ones from etcd. It judged them by its own clock.

## Options

| Option | |
| --- | --- |
| Never delete a token, as with certificates | Tokens are made far more often, and every node keeps the list in memory |
| Delete only the caller's own | The caller's would still be lost |
| **Go by the cluster's time** | One clock cannot move it. A token's end is set and checked by it too, since one that was made through the fast node lived two days too long |

## Test and cost

`Tokens.ExpireByTheClustersClock`. No cost. As for history, the cluster's time is a node's own until it has compared clocks with another.
