# Large writes deadlock two logs

**Found by** a model in the first check of 0.2.0. **State:** open.

## How it showed

Writes of 32 MiB can stop logs for good, on small journals or slow links.

## Suspected cause

Each log holds room that the other needs (`node/log/copies.cc`). On a slow link, opening an epoch has a fixed time limit, so it is begun again for ever (`node/log/epoch_change.cc`). Only time without progress should count.

## Test

[`large-writes-deadlock-two-logs`](../tests/known_issues/hangs/large-writes-deadlock-two-logs.py), [`slow-link-livelocks-epoch-changes`](../tests/known_issues/hangs/slow-link-livelocks-epoch-changes.py) are expected to fail.
