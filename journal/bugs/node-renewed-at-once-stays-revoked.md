# A node that was renewed right after its revocation stayed revoked

Found by a model tester of the operator's tools. It takes no fault.

## How it showed

A script revoked a node and renewed its config, as the node's last words advise. Both took 0.3 s. The renewed node exited as revoked.

## Cause

A certificate that only its own node has listed counts as revoked if it was issued before its name was. That compares two machines' clocks, one of them cut to whole seconds.
Our own test had met this, and slept a second to get round it.

## Options

| Option | |
| --- | --- |
| Let `revoke` wait for the next whole second | It mends the rounding, but not a clock that is behind |
| **List the certificate at its renewal** | No clock is compared. It is [the same change](renewed-config-of-a-revoked-node-keeps-etcd.md) that shuts such a config out of etcd |

If the cluster does not answer the renewal, the clocks still decide, and in doubt refuse. Renewing again is the way on.

## Test and cost

`test_a_node_is_trusted_again_though_its_renewal_seems_older_than_its_revocation` renews on a clock that is ten minutes behind. The sleep is gone from the older test. It costs nothing more.
