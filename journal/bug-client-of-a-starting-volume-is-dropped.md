# A client of a starting volume is dropped

**Found by** a model in the first check of 0.2.0. **State:** open.

## How it showed

A client of a volume that is still starting is dropped after 60 s.

## Suspected cause

The time limit of the NBD handshake also runs while the splitter itself waits for the volume (`host/nbd/client.cc`).

## Test

[`client-of-a-starting-volume-is-dropped`](../tests/known_issues/hangs/client-of-a-starting-volume-is-dropped.py) is expected to fail.
