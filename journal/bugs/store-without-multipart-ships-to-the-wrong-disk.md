# Without multipart uploads, a store's wrong disk passes for the bucket

**Found by** a model, which [called it a limit](../whose-bucket.md#a-store-without-multipart-uploads). A model tester disputed that. **State:** fixed in part.

## How it showed

A store that has no multipart uploads runs without its disk, and is sent its earlier uploads again. The nodes take it for their bucket, ship to it, and release their journals. With the real disk back, those writes are nowhere.

## Cause

A stamp proves the disk because a multipart upload cannot be replayed. A plain upload can. Keeping each stamp's date or version in etcd would tell the two apart.

## The fix

| Option | |
| --- | --- |
| Keep each stamp's date in etcd | A bucket that is moved has new dates too, so every move would be refused |
| A presigned upload with a short life | A second way to sign, for stores that are already odd |
| **Sign the upload almost 15 minutes back, and wait until it has expired** | Built. A store refuses an older signature, so the request cannot be delivered again once etcd names the stamp |

It lives 3 s by the store's clock, or 15 s if that was too short. A store that refuses both gets a usual upload, with the warning.

## What is left

A store without multipart uploads that also ignores a signature's age, or allows more than 15 minutes, or whose disk goes away in those seconds.

## Tests and cost

The case, and `S3QuirksTest.APlainUploadOfAStampHasExpiredWhenItReturnsUnlessTheStoreRefusesThat`. `tests/known_issues/loss/store-that-takes-old-requests-ships-to-the-wrong-disk.py` shows what is left. On such a store, making stamps takes 4 s more.
