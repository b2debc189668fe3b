# A restore during an outage of etcd can vanish from the audit log

**Found by** a model tester of the core. **State:** fixed.

## How it showed

A restore ran while etcd was down, and its node was restarted before etcd returned. `varve audit` never listed it. Only the node's own log had its line.

## Cause

Entries waited for etcd in memory alone, and those after the first 1,000 were dropped (`node/access/audit_log.cc`).

## Options

| | |
| --- | --- |
| Refuse what cannot be audited | Restores must work without etcd |
| Hand the entry to another node | Nodes are restarted one after another, or lose power together |
| **Keep it on the node's disk** | |

## Fix

An entry that etcd has not taken in 300 ms is saved in `audit.pending`, beside the journal, and the call waits up to 1 s more for that. A node loads the file when it starts. Entries have their keys from the beginning, so storing one twice does no harm.
As many wait as etcd keeps, and the oldest go first. An entry is still lost if its node's disk is lost, or hangs until the node dies, in the same outage.

The first version had no checksum, which [was a bug of its own](one-rotten-bit-in-audit-pending-breaks-varve-audit.md).

## Test

`test_a_read_while_etcd_is_down_is_audited_though_its_node_is_killed`.

## Cost

One new file on each node. While etcd is down, an audited call takes one synced write longer.
