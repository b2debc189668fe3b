# With a rotten label and no spare, nothing shipped, and `adopt` refused too

Found by a model tester of the fixes. [The proof by two labels](roster-makes-an-empty-bucket-pass-for-ours.md) had brought it, and it was never released.

## How it showed

The label rotted, and its spare was lost. Shipping stopped, as it should, but `adopt`, which the manual names for this, exited with 1 and blamed the encryption key.

## Cause

`adopt` did without a label that is missing, but not without one that cannot be opened. Earlier the roster had healed such a label by itself, so it never got that far.

## The fix

A label that does not open may be a stranger's, and starting over would then overwrite it. So it counts as lost only beside a roster that our key opens, which must also be the one that this cluster wrote last. The error now names `adopt`.

## Test and cost

`Ownership.AdoptMendsABucketWhoseTwoLabelsHaveRotted`. It costs nothing.
