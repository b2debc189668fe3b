# An upgrade disturbs more than it promises

**Found by** a model tester, in the manual, whose first lines promise more than its last. **State:** open.

## How it showed

An upgrade is said to stop no application. But it replaces each splitter, and a replacement disconnects every NBD client that uses TLS, whose next write then fails.

## Cause

A replacement hands sockets over, but not the state of their TLS sessions. All hosts hand over before any node switches, so the slowest sets the pause.

## What was tried

Only the manual's first lines were made true. OpenSSL cannot export a live session, so the old process would have to stay and relay those clients to the new one. That was not built.

## Test

`tests/known_issues/truth/upgrade-promise-is-too-wide.py` is the case of the first, and is expected to fail.
