# A token outlives its maker

**Found by** a model of the first check of 0.2.0. **State:** fixed.

## How it showed

A certificate of 15 s made a token of 729 days, which downloaded volumes after the certificate had expired, or had been revoked by its id.

## Cause

The maker was checked once, when the token was made.

## Options

Cutting the token's life to the certificate's is the plain rule. But the manual has Prometheus hold a token of 730 days, and it would end with whichever certificate its administrator had that day, though they had renewed it.
So the maker is checked at each use: its certificate must not be revoked, and it or a renewal must be valid. For that a call now knows its caller's serial and expiry.

The same mistake was in open connections, where a person's certificate was checked for expiry only at the handshake. They now close. A host's and a node's stay open, since closing them would stop applications to no one's gain.

## Tests

`test_a_token_ends_with_its_makers_certificate_unless_that_is_renewed`.

## Cost

Two fields in each stored identity. A token of 0.2.0 has no maker, so it lives while its name has any valid certificate.
