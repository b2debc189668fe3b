# One fast clock fails every restore

**Found by** a model tester. **State:** fixed.

## How it showed

The wall clock of one node of three jumps three years ahead, past the end of the administrator's certificate. The node refuses that certificate by its own clock, but its open connections stay, so it keeps its logs. Every restore or bookmark of those groups then exits with 1, "certificate revoked", for as long as the clock is wrong. So does `varve status` of the whole cluster, so nothing names the clock. A certificate that is near its end needs a smaller jump.

## Cause

By reading: `node/access/credential_list.cc` goes by the node's own clock; one node's refusal ends a search (`protocol/cluster_client.cc`).

## Fix

A node judges a person's certificate by the cluster's time for each message, as it did tokens. A handshake takes dates that are right by that time or by the node's own clock (`TlsNetwork::judge_dates_by`),
since [the cluster's time alone can strand the nodes](corrected-clocks-leave-the-nodes-apart.md).

A node that *starts* under such a clock has no cluster's time yet. It reaches no other node and leads nothing, so it counts as down.

## Test

`test_one_clock_past_the_certificates_ends_fails_nothing` in `tests/system/test_clocks.py`, and the case in `tests/known_issues/fixed/`.
