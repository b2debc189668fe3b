# A bucket demands an encryption header

**Found by** a model tester. **State:** fixed.

## How it showed

Nothing ships to a bucket whose policy demands `x-amz-server-side-encryption`, since no setting sends it.

## Cause

By reading, `Session::prepare` has no such header.

## Fix

`store.server_side_encryption` and `store.kms_key` send it, and a denied upload names them: see [stores' dialects](../store-dialects.md).

## Tests

`AsksForEncryptionOnlyWhereAnObjectBegins`, and `tests/known_issues/fixed/bucket-that-demands-an-encryption-header.py`.
