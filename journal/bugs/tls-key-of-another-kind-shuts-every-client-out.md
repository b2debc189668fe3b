# A replacement takes a TLS key of another kind than its certificate, and shuts every client out

Found by a model tester.

## How it showed

The folder of `--tls-certificates` had an RSA certificate, and a new ECDSA key, as after half of a renewal. `protect --replace` succeeded, and the old splitter disconnected its TLS clients and exited. No client could connect again: each handshake failed with "no shared cipher".

A wrong key of the same kind refuses the replacement with "key values mismatch", and the old splitter serves on.

## Cause

By reading: OpenSSL keeps one certificate and key for each kind, and compares a key only with the certificate of its own kind. `load_tls` (`host/nbd/acceptor.cc`) does not call `SSL_CTX_check_private_key`.

## Fix

`load_tls` checks the key, so a start or a replacement with it exits with 2, and the old splitter serves on.

## Tests

`test_a_successor_that_fails_needs_no_old_certificates_and_brings_no_retired_volume_back`.
The first case is `tests/known_issues/fixed/tls-key-of-another-kind-shuts-every-client-out.py`.
