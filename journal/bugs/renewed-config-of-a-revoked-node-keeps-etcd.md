# etcd let in the renewed config of a revoked node

Found by a model tester of the operator's tools. It takes no fault. **State:** fixed in part.

## How it showed

A node's config was renewed and copied back, and the node was revoked before its restart. All three members refused the old certificate, and took a write with the new one, which was the one on that machine.

## Cause

etcd refuses serials, and Varve can give it only those that are listed. A node listed its own at its start, so that a cluster whose certificates have all expired can still be renewed.
[The earlier fix](revoked-node-keeps-etcd.md) listed them at `node add` too, and missed `credentials renew`.

## Options

| Option | |
| --- | --- |
| Keep the serial through a renewal | A revoked node could then never be trusted again |
| Refuse a renewal while the cluster does not answer | An expired cluster could never be renewed |
| **List it at the renewal, if the cluster answers** | Otherwise the command says what that leaves open |

## While no node answers

The renewal is then entered in the bucket's list of revocations, from which the nodes take it: `test_etcd_refuses_a_config_that_was_renewed_while_no_node_answered`.

## What is left

A config that has never started, and was renewed with `--trust-again` while the store was down too, or by an earlier release. Its serial is known to nobody but its holder.
[The case](../../tests/known_issues/access/renewed-config-of-a-revoked-node-keeps-etcd.py) is expected to fail.

A serial that follows from the old one could be revoked unseen. But then a revocation from before the renewal would reach it too, and `--trust-again` could not work.

## Test and cost

`test_etcd_refuses_a_renewed_config_that_its_node_has_not_started_on`. Renewing a node's config now contacts the cluster, and takes up to 15 s longer if that is down.
