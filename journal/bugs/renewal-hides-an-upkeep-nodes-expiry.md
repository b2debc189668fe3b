# A renewal that was not in use hid an upkeep node's expiry

Found by a model tester.

## How it showed

An upkeep node ran on a certificate with ten days left, and `doctor` warned of it. `credentials renew` on a copy of its config ended the warning at once, though the node went on working with the old certificate.

## Cause

Nothing marked an upkeep node's certificate as in service, so the warning went by the name's latest. Nodes and splitters say that themselves, but an upkeep node has no etcd.

## Fix

A node that has probed the upkeep node notes the certificate that it presents. That needs no new message, so it works for an upkeep node of any release.

## Test and cost

The case. One more connection and one read of etcd with each probe, at most every five minutes. So after a restart on the new certificate, the warning ends with the next probe.
