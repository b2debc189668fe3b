# An old revocation list shuts every client out

**Found by** a model tester of [the fix that reads `ca-crl.pem`](nbd-ignores-revoked-certificates.md), which caused it. It was never released. **State:** fixed.

Once the list that a splitter had read passed its `nextUpdate`, OpenSSL refused every client, though the file had been renewed. We knew that, and had written it down as a cost. It is a disk taken away by the calendar, and
`qemu-nbd` serves on with the same folder.

A list now only revokes: its dates are ignored, and so is an authority for which it has none. Reading the file again at each handshake would put a disk's wait on the loop.

`test_tls_refuses_a_revoked_client_and_silent_ones_keep_nobody_out` uses a list from 2020. The fix costs nothing.
