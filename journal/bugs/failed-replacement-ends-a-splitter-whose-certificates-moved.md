# A failed replacement ends the old splitter too, if its certificates have moved

Found by a model tester.

## How it showed

The folder of `--tls-certificates` was moved, and `protect --replace` was given its new path. The new splitter was killed while it took over. The old one logged "the successor failed, so this splitter serves on", and then exited with 2: the old folder "must hold ca-cert.pem". Nobody served the host's 60 volumes.

With a copy of the folder in place of the move, the old splitter serves on.

## Cause

By reading: `Handover::let_go` (`host/service/giving.cc`) destroys the server, with its TLS context. `Station::reopen` makes another, whose constructor calls `load_tls` on the old path again (`host/nbd/server.cc`). Nothing catches that failure.

## Fix

The TLS context goes from one server to the next with the listener, so a process reads its certificates before it serves, and never again. The successor also uses the context that it checked.

## Tests

`test_a_successor_that_fails_needs_no_old_certificates_and_brings_no_retired_volume_back`.
The first case is `tests/known_issues/fixed/failed-replacement-ends-a-splitter-whose-certificates-moved.py`.
