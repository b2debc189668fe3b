# Without multipart uploads, a store's wrong disk passes for the bucket

**Found by** a model, which [called it a limit](../whose-bucket.md#a-store-without-multipart-uploads). A model tester disputed that. **State:** open.

## How it showed

A store that has no multipart uploads runs without its disk, and is sent its earlier uploads again. The nodes take it for their bucket, ship to it, and release their journals. With the real disk back, those writes are nowhere.

## Cause

A stamp proves the disk because a multipart upload cannot be replayed. A plain upload can. Keeping each stamp's date or version in etcd would tell the two apart.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/loss/store-without-multipart-ships-to-the-wrong-disk.py` is expected to fail.
