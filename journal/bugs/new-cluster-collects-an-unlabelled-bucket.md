# A new cluster deleted all history of a bucket without a label or a roster

Found by a model tester of the operator's tools.

## How it showed

The bucket had lost its oldest objects, the label and the roster. Restores with the kit worked. A new cluster's `adopt` said that the bucket held no history, and its first collection deleted every pack as an orphan.

## Cause

Two absent keys were taken for a new bucket. The kit's key made the old writers this cluster's own.

## The fix

Before a cluster labels a bucket for the first time, it lists it. Any catalogue, or any pack or timeline object under this key, makes it another cluster's. Catalogues alone would have been one request, but they can be away too.
Where there is no roster, `adopt` takes the last era from the listed catalogues, and their names from their content, as `group list --from-store` now does.

A listing can be late, so this proves nothing about objects of the last half minute. Those have a label beside them, which is read by name.

## Test and cost

`Ownership.ABucketWithoutLabelsOrRosterIsNoNewOneAndCanBeAdopted`, on a bucket that has been adopted once before. A cluster makes three listings more, once. A bucket that holds only the packs of an earlier cluster with the same key must be emptied before it is used again.
