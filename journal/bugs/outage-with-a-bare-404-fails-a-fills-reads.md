# An outage that a proxy answers with a bare 404 fails a fill's reads

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

The store was behind a proxy that says "404 page not found" while it has no backend. For 5 s of that, every read of a served moment failed with EIO, and its fill ended for good.

## Cause

A 404 without an S3 error code was rightly not taken for an absent key, but it was taken for a final refusal. Served moments and fills [wait](store-outage-fails-a-running-fills-reads.md) only for what may pass.
A redirect to a maintenance page did the same, and so did the store's 403 between a token's expiry and its renewal.

## Fix

A 404 or a redirect without a code is not the store's word, and is tried again like a 503.

A 403 stays a refusal, so that a command with wrong keys fails at once. But a served moment or a fill waits it out. Through the cluster the same error can mean that the reader is revoked, so it first asks whether a node still accepts it.
Waiting on every refusal was simpler, and would have left a revoked operator's `serve` hanging without end.

## Test

`test_a_read_waits_while_the_store_answers`, with each of the three answers.

## Cost

A `store.url` that names some other web server now fails after 20 s, with 3, and says that the answer is not the store's.
