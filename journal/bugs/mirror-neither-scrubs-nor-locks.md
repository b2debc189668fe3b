# A mirror neither scrubs nor locks

**Found by** a model tester, in the manual, which admitted it. **State:** open.

## How it showed

A pack rots in the mirror. Its audit reads only each pack's tail, so the mirror exits with 0 and copies nothing again, though the first bucket still has the pack. The mirror's `latest` cannot be restored.

## Cause

[An audit](../mirror.md) reads only the tail of a pack that the mirror has already. Scrubbing and locking are a cluster's jobs, and a mirror has none.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/loss/mirror-neither-scrubs-nor-locks.py` is the case of the rot, and is expected to fail.
