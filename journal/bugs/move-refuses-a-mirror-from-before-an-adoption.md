# A move refuses a mirror from before an adoption

**Found by** a model, by reading its own [fix](../joining-a-mirror.md). **State:** open.

## How it showed

A cluster cannot move to a mirror that has not followed since an adoption. We had thought that this took a checkpoint too, but such a mirror lacks the adopter's label, and is refused for that alone.

## Cause

Such a mirror's history cannot be joined to the cluster's.

## What was tried

The move must know that the adoption did not go back to before the mirror's end, or it would join two histories and serve wrong bytes. The segment that shows it is in a page by then, and that is lost with the first bucket.
We looked for another witness in etcd. The gap that an adoption opens begins where it went on from, but the fenced cluster may have shipped on past that gap's end, and gaps are joined. The era's first catalogue would do, but etcd keeps only the last. It takes a stored mark for each era.

## Test

`KnownIssue.MoveRefusesAMirrorFromBeforeAnAdoption`.
