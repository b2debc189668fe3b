# An interrupted move to a mirror was never finished

Found by a model tester. It came with `9e1d2b5b`, and was never released.

## How it showed

The nodes were killed during `adopt --accept-loss`, just after it had stamped the mirror. Run again, `adopt` said that the bucket was the cluster's already. New points were shipped, and their restore exited with 6.

## Cause

Healing is the last step of a move, and nothing recorded that it was owed.

## The fix

The transaction that takes the mirror also writes `moving` to etcd, and the move's end removes it. An `adopt` that finds it goes through the remaining steps.

## Tests and cost

`Mirror.TheNextAdoptionEndsAMoveThatWasCutShort`, and the case. A node does not go on by itself: the `adopt` that failed must be run again.
