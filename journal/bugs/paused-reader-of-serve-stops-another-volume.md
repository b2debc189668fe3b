# A paused reader of `serve` stops another volume's large reads

Found by a model tester.

## How it showed

A client of `serve` asked for 32 MiB on each of two connections, and did not read the replies. `qemu-io` then read 16 MiB from another volume of that moment. It had no answer for all of 30 s, and got one once the first client had gone.

On a splitter the same read is answered at once.

## Cause

By reading: design/nbd.md says that such a client's buffers are freed after 0.2 s. But `Wire::shed_reads` (`host/nbd/wire.cc`) frees only replies that came from a `Source`. Those of `Transmission::perform` have no `read_from`, so they keep the pool full. That is every read of `serve`. A fill was not tried.

## Fix

That of [the paused writer](client-paused-in-a-write-stops-another-volume.md). The buffers stay, but after a second they keep no other volume waiting.

## Test

`Budget.APausedClientStopsNoOtherVolumesLargeRequestsButAStalledLogDoes`.
