# etcd follows the environment's proxy

Found by a model tester.

## How it showed

With `https_proxy` set, the members called each other through the proxy, and never had a quorum. The lab did not show it, since Go spares loopback addresses.

## Cause

etcd inherited the whole environment. Any `ETCD_` variable would also have changed it, or stopped it by clashing with a flag.

## Fix

etcd gets five named variables and no others, also in its trial and when its flags are tried. A list of variables to leave out would miss the next one that Go or etcd reads. The cost is that `GOGC` and `ETCD_` variables no longer tune it.

## Tests

`test_etcd_heeds_neither_the_environment_nor_the_address_that_a_peer_sends_from`.
The first case is `tests/known_issues/fixed/etcd-follows-the-environments-proxy.py`.
