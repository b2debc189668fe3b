# Refused keys start a storm of requests

**Found by** a model tester. **State:** open.

## How it showed

While the store refuses the keys, each group makes about 15 requests a second, and never backs off.

## Cause

By reading, `GroupShipper::run` fences again after 500 ms, and a 403 passes by the budget of retries.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/refused-keys-start-a-storm-of-requests.py`.
