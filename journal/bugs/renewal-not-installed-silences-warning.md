# A renewal that is not installed silences the warning

**Found by** a model in the first check of 0.2.0. **State:** fixed.

## How it showed

An administrator renewed a copy of a host's config, and the copy never reached the host. All warnings stopped. The old certificate expired, and at the next restart of a node the host's writes hung.

## Cause

`doctor`, the metric and `host list` went by a name's newest certificate, in two copies of that rule.

## Options

| Option | Why not |
| --- | --- |
| Count a renewal once any call is made with it | Testing the copy with `doctor` would end the warning |
| Ask the nodes which certificates their open connections have | A splitter that has taken up a renewal keeps its old connections, so the warning would never end. One that is off would have none |
| Warn until the old one is revoked | Every renewal would need a second step, and a hasty one cuts a host off |

## Fix

A splitter's announcement names the certificate that it has loaded, and is sent again when it takes up another. A node names its own when it starts. The list marks that one as in service, and one function gives each holder's expiry: the marked one's, or else the newest.

People's certificates still go by the newest. Nothing runs on them: an expired one is refused in words, and `doctor` checks the config that it is run with.

## Tests

`test_a_renewal_ends_no_warning_until_it_is_in_service`, `test_a_nodes_renewal_counts_from_its_restart`.

## Cost

One field is appended to a credential in etcd. An announcement takes one more read of etcd.
