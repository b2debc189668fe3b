# A dead first address hid the store

Found by a model tester.

## How it showed

The store's name had two addresses, and the first went silent. Nothing shipped in 200 s, and the kit's restore exited with 3.

## Cause

libcurl gives an address half of the time to connect, which was its default of 300 s. The limit on stalls ended the request long before, and each retry began at the same address.

## Fix

A name with several addresses gets the request's limit on stalls to connect, and at least 10 s. An address that was skipped, that stalled, or at which the caller gave up is
[listed last](silent-ipv6-stops-writes-though-ipv4-works.md). So only the first requests pay those 5 s, and etcd's requests, whose deadlines are shorter, move on too.

## Test

The case `dead-first-address-hides-the-store`.
