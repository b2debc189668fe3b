# A client of a starting volume was dropped

Found by a model in the first check of 0.2.0.

## How it showed

One volume waited for the cluster while the splitter served another. Its client was cut off after 60 s, so QEMU failed to start.

## Cause

The limit on a handshake, which is against clients that say nothing, also ran while the splitter itself waited for the volume.

## Options

| Option | |
| --- | --- |
| Begin the limit anew after each wait | A client could keep its place for ever by asking about an export |
| **Stop the clock during the wait** | Built |

The limit had also cleared away clients that had given up. So after a second, the wait watches for the client's hanging up. With TLS, only a client that has shown its certificate can wait. It costs nothing.

## Test

`Handshake.WaitsForAnExportForAsLongAsTheClientDoesButNotForASilentClient`, for both ways to choose an export.
