# A group shows as protected while its `latest` is held back

**Found by** a model, while it checked the tests that had changed. **State:** open.

## How it showed

After a splitter stops together with its nodes, `latest` lacks new saved writes until the whole primary is compared, while `status` says `protected`.

## Cause

Moments during that comparison are [refused](../exact-or-refused.md), but the group's state and `wait --protected` do not count that.

## What was tried

No fix has been tried.

## Test

None has been written.
