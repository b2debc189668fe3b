# A refused segment made every later point unrestorable

Found by a model tester of 0.4.0.

## How it showed

One bit of a segment rotted on MinIO's disk. `check` hung, `status` showed nothing, and no later point restored, even after the whole volume was overwritten.

## Cause

The group's leader mends the timeline, and took the refusal for an outage.

## The fix

[A refusal is now damage to every reader](../store-answers.md).

## Tests and cost

`EveryDamage.IsNamedAndSpoilsNoNewPoint` shows it, and so does the case, on MinIO.
