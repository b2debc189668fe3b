# The lists of revocations were not locked

The journal [admitted it](one-lost-object-forgets-every-revocation.md).

## How it showed

Their locks ran out after one period, so a thief could delete them.

## Cause

The keys that passes renew are also those that `adopt --as-of` takes back, and a revocation must never be.

## Fix

They are a kind of their own. They are renewed, and putting back shows a later list's first version and never hides one.

## Test and cost

`LockTest.RevocationsStayLockedAndAreNeverTakenBack`.

One more listing for each pass.
