# An empty node joins a second etcd

**Found by** a model, [by reading](../etcd-barrier.md#a-second-etcd). **State:** open.

## How it showed

etcd's three first members are replaced, and their services are then started on empty disks. They found a second etcd. A node whose config names only them loses its disk, joins theirs, and lists no groups.

## Cause

Members whose disks are all empty found a cluster, and a node with an empty disk knows of no other.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/empty-node-joins-a-second-etcd.py` is expected to fail.
