# `status` blames etcd for one node's link

**Found by** a model in the first check of 0.2.0. **State:** open.

## How it showed

`status` can blame etcd's quorum when only one node cannot reach it.

## Suspected cause

The node that answers takes its own failure to reach etcd for a lost quorum (`node/admin/survey.cc`).

## Test

[`status-blames-etcd-for-one-nodes-link`](../tests/known_issues/truth/status-blames-etcd-for-one-nodes-link.py) is expected to fail.
