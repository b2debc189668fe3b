# A commit leaned on a base that it had not seen

Found by a model tester of 0.4.0.

## How it showed

A pack was lost, and its key got 503 for a while. New writes were committed as differences from it, `wait --shipped` succeeded, and their restore exited with 6.

## Cause

The look for a base caught every error, and still noted the base as seen. A base that the store refused counted as there too.

## The fix

An error fails the commit, which is tried again. A base or a new object that is refused counts as missing, so the writes are stored afresh.

## Tests and cost

`Bases.ThatAreRefusedOrNotKnownDoNotCountAsSeen`. Shipping waits while the store says nothing of a base. A base is still looked for only once, and only by its last byte, so later rot is left to the scrub.
