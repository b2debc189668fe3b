# `adopt --as-of` failed on SeaweedFS

Found by a model tester.

## How it showed

After one pack was written over, each attempt exited with 1.

## Cause

SeaweedFS refuses to copy a version onto its own key, unless the metadata is replaced.

## Fix

The copy asks for that. Varve stores no metadata, and Amazon and MinIO take it too.

## Test and cost

The case, on real SeaweedFS. `test_adopting_the_past.py` makes the same copy on the other stores.

It costs nothing.
