# A move at the start of an outage of etcd stops its group

**Found by** a model tester of the core. **State:** open.

## How it showed

Two members of etcd were paused while `varve group move` was under way. All nodes were well, but the group's writes waited until etcd was back. The window is a few milliseconds for each move, and the balancer and drains make moves too.

## The cause

A change of epoch ends the old one, and then swaps the placement in etcd. If that swap gets no answer, it may have been made, or may still be. The new epoch has a fixed copy of the old one's end, so a write that the old epoch
committed now could be lost. One that the new epoch committed would be lost if the swap was not made. So neither may commit.

## What was considered

Nothing was built.

| Option | Verdict |
| --- | --- |
| Ask etcd just before the old epoch ends | The change reads the placement a few milliseconds earlier already. The window only moves |
| Go on in the old epoch when the swap times out | Loses saved writes if it lands |
| Commit on the copies of both epochs until etcd answers | Safe by reading, but a record would have two positions, and recovery and the model of failover know only one open epoch |
| List the next epoch in etcd first, while the old one runs, and let the old copies decide when it begins | The likely cure. Every recovery must then ask both sets of copies, so it needs a new model before any code |

Waiting loses nothing, and ends with the outage.

## Test

[`move-at-the-start-of-an-etcd-outage-stops-writes`](../../tests/known_issues/hangs/move-at-the-start-of-an-etcd-outage-stops-writes.py) is expected to fail.
