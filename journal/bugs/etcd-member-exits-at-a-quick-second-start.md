# A member of etcd exited at a quick second start

Found by a model tester that recorded histories under faults.

## How it showed

A member was killed just after it had rejoined, and started again. `varve etcd` ended with `etcdserver: member not found`. The next start worked.

## Cause

A [rejoin](../etcd-rejoin.md) lists the members, removes its old self, and adds a new one. The list comes from one member's memory, which may lag, and a change that timed out may still commit.
So the member to remove can be gone, or the one to add can be there. Only an etcd that did not answer was tried again.

## Options

| Option | |
| --- | --- |
| Take "not found" for a removal that worked | A stale list may also lack the newer member of that address, and the addition then fails |
| **Begin the rejoin again after either refusal** | It reads a new list, as it already did after a timeout |

## Test and cost

`test_a_member_that_is_killed_just_after_it_has_rejoined_starts_again`. It is a race, so the test can miss the bug. Such a start takes 200 ms longer.
