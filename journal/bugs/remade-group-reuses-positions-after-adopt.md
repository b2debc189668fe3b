# A group that is made again after an adoption reuses positions

**Found by** a model tester. **State:** fixed.

## How it showed

A group was deleted and collected, and another cluster adopted the bucket. Made again there, the group counted from 1, so a position that had been printed for the old one restored the new one's bytes.

## Cause

Only a record in etcd said that a name had a past. A collection strikes the name off the bucket's list, and an adoption takes only that list.

## Fix

In a bucket that has been adopted, every name counts as having a past.

## Cost

Those groups' positions are long numbers.

## Test

`tests/known_issues/fixed/remade-group-reuses-positions-after-adopt.py`.
