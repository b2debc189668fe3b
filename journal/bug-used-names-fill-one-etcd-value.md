# Used names fill one value in etcd

**Found by** a model in the first check of 0.2.0. **State:** open.

## How it showed

After about 24,000 different names of groups, deleted ones too, a new group cannot ship.

## Suspected cause

The list of groups is one value, and no name ever leaves it (`node/catalogue/ownership.cc`). The failure was shown only with etcd's limit lowered.

## Test

[`used-names-fill-one-etcd-value`](../tests/known_issues/hangs/used-names-fill-one-etcd-value.py) is expected to fail. It shows that the list keeps deleted names, and does not reach the limit.
