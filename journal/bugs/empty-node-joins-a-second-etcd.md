# An empty node joins a second etcd

**Found by** a model, [by reading](../etcd-barrier.md#a-second-etcd). **State:** open.

## How it showed

etcd's three first members are replaced, and their services are then started on empty disks. They found a second etcd. A node whose config names only them loses its disk, joins theirs, and lists no groups.

## Cause

Members whose disks are all empty found a cluster, and a node with an empty disk knows of no other.

## What was tried

Nothing was built. A node's mark in etcd is lost with its disk. The bucket shows that another cluster owns it, but so it does after a real loss of etcd, where the empty list is right.
The live members could tell removed ones that they are out, but founders would then have to wait a guessed time at every first start.

## Test

`tests/known_issues/truth/empty-node-joins-a-second-etcd.py` is expected to fail.
