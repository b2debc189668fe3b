# A large write, and then a minute of waiting

**Found by** a model in the first check of 0.2.0. **State:** open.

## How it showed

After a write of 20 MiB to a paused leader, the next request waits for about a minute.

## Suspected cause

A large write is sent from the client's own buffer. A path to a paused leader keeps that buffer until it times out (`protocol/attachment.cc`). A path that is left with unsent frames should be closed.

## Test

[`large-write-then-a-minute-of-waiting`](../tests/known_issues/hangs/large-write-then-a-minute-of-waiting.py) is expected to fail.
