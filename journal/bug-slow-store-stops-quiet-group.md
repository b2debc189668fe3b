# A slow store stops a quiet group

**Found by** the models that develop Varve. **State:** open.

## How it showed

On a slow store, a quiet group's writes wait 30 s with those of the busy ones.

## Suspected cause

The least rates that the throttle grants the groups add up to more than the store takes (`node/log/throttle.cc`), so the journals fill and every group waits.

## Test

[`slow-store-stops-quiet-group`](../tests/known_issues/hangs/slow-store-stops-quiet-group.py) is expected to fail.
