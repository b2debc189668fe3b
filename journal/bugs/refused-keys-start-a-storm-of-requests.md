# Refused keys start a storm of requests

**Found by** a model tester. **State:** fixed.

## How it showed

While the store refuses the keys, each group makes about 15 requests a second, and never backs off.

## Cause

By reading, `GroupShipper::run` fences again after 500 ms, and a 403 passes by the budget of retries.

## Fix

A request of a kind that was just refused draws on that budget: see [refused keys](../refused-keys.md).

## Tests

`Refusals.*`, `RefusedKeysDrawFewRequests`, and `tests/known_issues/fixed/refused-keys-start-a-storm-of-requests.py`.
