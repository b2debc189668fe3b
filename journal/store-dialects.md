# Stores' dialects

A model tester read other products' public reports and the stores' own pages, and tried each difference on a stand-in. No provider was contacted, then or for these fixes.

## A bucket that demands encryption

Many companies deny every upload that lacks `x-amz-server-side-encryption`, and some also demand one key's id. Nothing shipped, and the advice blamed the right to list.

| Option | Verdict |
| --- | --- |
| Always send `AES256` | It would override a bucket's default of KMS, and stores without a key service refuse it |
| After a denial, try `AES256`, then `aws:kms` | No setting is needed. But `aws:kms` without an id takes the provider's key and not the bucket's, and a policy that demands an id cannot be guessed |
| **Two settings, which a denied upload names** | Built |

The tester's stand-in demanded the header on every `PUT`. We would have obliged, and broken the stamps on the real service: S3 answers 400 if the header comes with a part of an upload, or with a read, as several projects' changelogs and stand-ins record.
So it goes only on the request that begins an object. The case now denies both mistakes, and passes only if the group ships.

## A store with only the first kind of listing

Such a store ignores `list-type=2`, and cuts a page without a token. Asking every store for the first kind would be one path, but the second is what they are all tested with today.
So the answer decides: without a token, the next page is asked for with `marker`. The first kind need not give `NextMarker` unless a delimiter was sent, so the last key stands in for it.
A store that ignores `marker` too repeats its page, and the listing fails after 20 of those, as it did for a repeated token.

## WRITE_ZEROES for `varve attach`

The splitter offered it, but `attach` left that flag out of what it tells the kernel, so zeroing a range sent all its bytes. It is now passed on. Linux 6.1 ignores it. It was not run on a kernel that knows it.
