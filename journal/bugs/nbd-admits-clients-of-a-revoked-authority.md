# NBD admits the clients of a revoked authority

Found by a model tester.

## How it showed

The folder of `--tls-certificates` had a root in `ca-cert.pem`, and in `ca-crl.pem` that root's list, which revokes an intermediate authority. A client with a certificate of that authority connected to a newly started splitter, and wrote and read its volume. `qemu-nbd` refused the same client with the same folder: "The certificate has been revoked". So whoever has stolen an intermediate authority's key cannot be shut out with the list.

A client whose own certificate is revoked is refused by both.

## Cause

By reading: `load_tls` in `host/nbd/acceptor.cc` sets `X509_V_FLAG_CRL_CHECK` without `X509_V_FLAG_CRL_CHECK_ALL`, so OpenSSL looks up only the client's own certificate. `serve` shares that code.

## Fix

Every certificate of the chain is looked up. As before, an authority that has no list shuts nobody out. It costs nothing.

`test_nbd.py` has a client of a revoked authority.
