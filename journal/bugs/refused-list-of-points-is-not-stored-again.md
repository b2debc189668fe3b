# A refused list of points was not stored again

Found by a model tester of 0.4.0.

## How it showed

`check` hung, and a thinned, pinned bookmark did not restore, though etcd had a copy of the list.

## Cause

The leader took the refusal for an outage, so it never saw that the list was lost.

## The fix

[A refusal is now damage to every reader](../store-answers.md).

## Tests and cost

`EveryDamage.IsNamedAndSpoilsNoNewPoint` shows it, and so does the case, on MinIO.
