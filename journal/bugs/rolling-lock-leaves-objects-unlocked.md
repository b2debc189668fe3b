# Turning on `store.lock` node by node left new objects unlocked

Found by a model tester in the first check of 0.2.0.

## How it showed

The first node with the setting locked all that was there. What the others shipped before their own restart had no lock for over four days, and `status` said that all was well.

## Cause

A pass took every version for locked when it was written, and first looked at it a third of a period later.

## The fix

- A pass locks every version that was written since the last began. We considered doing that only after a change in the nodes' settings. But a node can join, write and leave between two passes.
- Each node notes in etcd how it locks. A change makes a pass due at once, where it would have waited up to 28 hours.
- A node that does not lock while others do needs attention.

Nodes could also follow the period that etcd shows. Then removing the setting would no longer turn locks off, and nobody can take a lock back.

## Tests and cost

`LockTest.WhatWasWrittenWithoutALockGetsOneInTheNextPass` and `test_a_lock_that_is_turned_on_node_by_node_misses_nothing_and_an_adopter_is_told`.
Each new object takes one more request, or two where the store refuses to set a lock that is already longer. `varve plan` does not count those. Each node reads two keys of etcd every ten seconds, and one is new.
