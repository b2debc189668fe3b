# A bucket demands an encryption header

**Found by** a model tester. **State:** open.

## How it showed

Nothing ships to a bucket whose policy demands `x-amz-server-side-encryption`, since no setting sends it.

## Cause

By reading, `Session::prepare` has no such header.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/bucket-that-demands-an-encryption-header.py`.
