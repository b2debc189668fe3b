# Without multipart uploads, a store's wrong disk passes for the bucket

**Found by** a model, which [called it a limit](../whose-bucket.md#a-store-without-multipart-uploads). A model tester disputed that. **State:** fixed, by refusing such a store.

## How it showed

A store that has no multipart uploads runs without its disk, and is sent its earlier uploads again. The nodes take it for their bucket, ship to it, and release their journals. With the real disk back, those writes are nowhere.

## Cause

A stamp proves the disk because a multipart upload cannot be replayed. A plain upload can. Keeping each stamp's date or version in etcd would tell the two apart.

## The first fix

| Option | |
| --- | --- |
| Keep each stamp's date in etcd | A bucket that is moved has new dates too, so every move would be refused |
| A presigned upload with a short life | A second way to sign, for stores that are already odd |
| Sign the upload almost 15 minutes back, and wait until it has expired | Built for 0.5.0. A store refuses an older signature, so the request cannot be delivered again once etcd names the stamp |

It lives 3 s by the store's clock, or 15 s if that was too short. A store that refuses both gets a usual upload, with the warning.

That left a store that also ignores a signature's age, or allows more than 15 minutes, or whose disk goes away in those seconds.

## The second fix

Such a store draws nothing that a request could name, so its replayed disk equals a copy of the bucket. The plain upload is gone. One probe begins a multipart upload and aborts it, which leaves no object, and only `NotImplemented`, `MethodNotAllowed` or another call's result counts as a no.

| Who asks | Why |
| --- | --- |
| `cluster create`, `doctor`, `mirror` for its target, and `adopt` | Before anything depends on the store, or is fenced |
| `varve upgrade` | There is no way back after the switch |
| Each node, once, before it ships | Stamps of 0.5.0 may be plain uploads, and a cluster whose nodes were all stopped switches without that command |

A probe by `put_once` itself would have needed no new call. But it leaves a locked object, and a late listing would show it to the next `cluster create`.

## Tests and cost

`tests/system/test_unfit_store.py`, `Upgrade.IsRefusedOnAStoreWithoutMultipartUploads`, `S3QuirksTest.NeverPutsOnceByAPlainUpload`, and the case. Two requests at each start of a node or a mirror.
