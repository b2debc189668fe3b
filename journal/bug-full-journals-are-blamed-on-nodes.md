# Full journals are blamed on nodes

**Found by** a model tester of the console. **State:** open.

## How it showed

If full journals leave a group without a leader, `status` says to start nodes that are up. Its test no longer provokes that.

## Suspected cause

On full journals no leader answered, and the diagnosis looks at shipping only for a group whose leader does (`node/admin/diagnosis.cc`).

## Test

[`full-journals-are-blamed-on-nodes`](../tests/known_issues/truth/full-journals-are-blamed-on-nodes.py) is expected to fail. It does on 0.2.0. It passed its last run, probably because leaders now [outlast full journals](bug-three-copies-wait-for-one-hung-disk.md), but the diagnosis itself is unchanged.
