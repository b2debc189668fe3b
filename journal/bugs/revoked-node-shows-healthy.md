# A revoked node shows as healthy

**Found by** a model of the first check of 0.2.0. **State:** fixed.

## How it showed

The other nodes shut a revoked node out, but it answered commands. `status` called it `up`, though one more failure stalled every write.

## Cause

Only nodes know the list of credentials, and a node judged only its peers by it.

## Fix

A node also judges itself. It exits with 1 and says why, at once and at each later start, until its config is renewed. So it is down for every command, host, metric and peer alike.
A cause of its own in `status` would have left a process that serves commands and can do nothing.

## Tests

`test_a_revoked_node_stops_and_says_why_until_it_is_renewed`.

## Cost

None. A stolen node need not obey: see [that bug](revoked-node-keeps-etcd.md).
