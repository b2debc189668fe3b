# A second try at an upgrade switches nodes that are not ready

Found by a model tester.

## How it showed

An upgrade was cancelled, and the old package was put back. At the next try the nodes that had been reloaded showed nothing to do, so the cluster was switched. They ended, could not start again, and every write waited.

## Cause

A reload wrote a note to etcd, which only a switch removed. It also outlived the return of the old package without a cancel, on a node that was reloaded or had waited.

## Fix

A node counts as ready only if a process on its machine says so when it is asked: see [the decision](../upgrade-witness.md). It costs one idle process on each node during an upgrade, and two commits of etcd while the hosts hold their clients.
After `--cancel`, each node must be reloaded again.

## Tests

`Upgrade.ANodeCountsAsReadyOnlyWhileItIs`, `Upgrade.ASwitchIsCalledOffIfAPackageIsTakenBackWhileTheHostsHandOver`, and `test_a_reload_counts_only_until_its_package_is_taken_back_or_another_follows`.
The first case is `tests/known_issues/fixed/second-upgrade-after-a-cancel-switches-unready-nodes.py`.
