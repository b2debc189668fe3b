# One small pack ended checking in place

Found by a model tester of 0.4.0.

## How it showed

Behind a proxy that copies a range only of objects over 5 MB, as Amazon documents, the scrub downloaded the large packs too.

## Cause

Any refused copy was taken for the store's lack of the feature.

## The fix

InvalidRequest for an object of up to 5 MiB is an answer about that object alone, which is then downloaded.

## Tests and cost

`S3QuirksTest.AnObjectThatIsTooSmallToCopyInPartEndsNoVerifying`. On such a store each small pack costs a refused request.
