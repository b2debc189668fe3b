# One fast clock fails every restore

**Found by** a model tester. **State:** open.

## How it showed

The wall clock of one node of three jumps three years ahead, past the end of the administrator's certificate. The node refuses that certificate by its own clock, but its open connections stay, so it keeps its logs. Every restore or bookmark of those groups then exits with 1, "certificate revoked", for as long as the clock is wrong. So does `varve status` of the whole cluster, so nothing names the clock. A certificate that is near its end needs a smaller jump.

## Cause

By reading: `node/access/credential_list.cc` goes by the node's own clock; one node's refusal ends a search (`protocol/cluster_client.cc`).

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/one-fast-clock-fails-every-restore.py` is expected to fail.
