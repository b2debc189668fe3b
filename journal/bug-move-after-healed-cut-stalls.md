# A move stalls after a cut has healed

**Found by** the models that develop Varve. **State:** open.

## How it showed

A move onto a node whose network has just healed holds writes for 1.2 s, against the promised 1 s.

## Suspected cause

The host trusts a path on which only the far end is still resending (`protocol/paths.cc`), and waits for that end's backoff.

## Test

[`move-after-healed-cut-stalls`](../tests/known_issues/hangs/move-after-healed-cut-stalls.py) is expected to fail.
