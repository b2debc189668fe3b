# Changes to etcd's members were not audited

Found by a model tester.

## How it showed

`etcd add`, a member's renewal and `etcd remove` left no entry.

## Cause

They pass through no node.

## Fix

The two commands write their entry to etcd themselves, before they act. So does the node that switches the cluster at an upgrade. A member's renewal tells a node, and warns if none answers.

Two leads went with it. A repair is recorded when it begins, since it outlasts its command. And libcurl's complaint about a malformed `store.proxy`, which quotes the password, is replaced.

## Test and cost

`test_audit.py`. The entries of upgrades and repairs have no test of their own.

One write to etcd for each.
