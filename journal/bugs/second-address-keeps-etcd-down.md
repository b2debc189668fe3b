# A second address keeps etcd down

Found by a model tester.

## How it showed

Each machine gained a second IPv6 address. After the members' next restart etcd had no quorum, and no log said why.

## Cause

etcd drops a peer whose source address is not in its certificate. The kernel chooses that address, and the certificate names only the configured one.

## Fix

`varve etcd` turns that check off. A peer still needs a certificate of etcd's authority that is not revoked, and the caller still checks the server's name. The check kept out only a stolen member's certificate: a node's names no address, and always passed.
Naming every address in the certificate would not do, since addresses come later, and NAT hides them. etcd has no flag for the address that it sends from.

## Tests

`test_etcd_heeds_neither_the_environment_nor_the_address_that_a_peer_sends_from`.
The first case is `tests/known_issues/fixed/second-address-keeps-etcd-down.py`.
