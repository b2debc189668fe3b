# A store with only the first kind of listing is never collected

**Found by** a model tester. **State:** fixed.

## How it showed

`doctor` passes a store that lacks ListObjectsV2. Every collection fails once a listing has a second page.

## Cause

By reading, `S3Store::list` knows only continuation tokens, and `doctor` lists a prefix that fits one page.

## Fix

A page that is cut without a token goes on from its last key: see [stores' dialects](../store-dialects.md).

## Tests

`GoesOnWithTheFirstKindOfListing`, and `tests/known_issues/fixed/store-with-only-first-listings-is-never-collected.py`.
