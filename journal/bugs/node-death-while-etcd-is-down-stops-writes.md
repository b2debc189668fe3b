# A node's death while etcd is down stops writes

**Found by** a model, [by design](../failover-without-etcd.md). **State:** open.

## How it showed

Its groups' writes wait until etcd is back.

## Cause

A failover needs a witness beside the surviving copy, and etcd is the only one.

## What was tried

See [the design's entry](../failover-without-etcd.md).

## Test

`KnownIssue.ANodeThatDiesWhileEtcdIsDownStopsItsGroupsWrites`.
