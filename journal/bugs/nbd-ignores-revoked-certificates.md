# NBD ignores revoked certificates

**Found by** model testers of the clients and of an administrator's work, by reading. **State:** fixed.

## How it showed

`--tls-certificates` is said to take QEMU's folder, but its `ca-crl.pem` was not read. And 512 connections that sent nothing filled the listener for 60 s at a time. The test below shows the first on 0.2.0.

## Fix

The list is loaded if it is there, and one that cannot be read is an error. When the listener is full, the oldest connection that has not ended its handshake makes room. A shorter limit on handshakes would only raise the rate that is needed, and would drop
clients that wait for a volume to start.

## Tests

`test_tls_refuses_a_revoked_client_and_silent_ones_keep_nobody_out`.

## Cost

The list is read at a start or a replacement, which also disconnects every TLS client. The first version also [refused everyone once the list was old](old-revocation-list-shuts-every-client-out.md).
