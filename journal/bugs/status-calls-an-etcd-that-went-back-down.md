# `status` calls an etcd that has gone back down

**Found by** a model tester of [the fix](etcd-override-is-unchecked.md). **State:** fixed.

## How it showed

The nodes rightly refuse an etcd that was put back. `status` and `doctor` then say that etcd does not answer, and advise starting it on a majority, though all members run. Only the nodes' logs, and commands such as `bookmark list`, name the way on. The journals fill meanwhile. It showed in two runs of two.

## Cause

A node's inventory says only whether it could use etcd, and the one text for that assumed an outage.

## Fix

The survey then asks that node about etcd's members, and a node that refuses etcd answers with its reason. `status` and `doctor` print it, and their advice covers both cases.
The cause is still `etcd-down`, so the same alert fires.

## Test

`test_a_node_misses_the_change_of_one_that_is_gone_and_status_says_so`. Our first try asked the first two nodes, and the test showed that both may be down.
