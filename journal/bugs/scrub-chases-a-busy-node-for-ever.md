# The scrub chased a busy node for ever

Found by a model tester of 0.4.0.

## How it showed

It verified three times what the bucket held, and missed rot under `latest`.

## Cause

It went in the order of the packs' ids, and one node added packs at the end faster than it went.

## The fix

It goes in the order of the ids' checksums. See [the design](../scrub-pass.md).

## Tests and cost

`Scrub.ReturnsToOldPacksWhileANodeIsBusy` and `Scrub.APassEndsHoweverFastPacksCome`.
