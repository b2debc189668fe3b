# A store with only the first kind of listing is never collected

**Found by** a model tester. **State:** open.

## How it showed

`doctor` passes a store that lacks ListObjectsV2. Every collection fails once a listing has a second page.

## Cause

By reading, `S3Store::list` knows only continuation tokens, and `doctor` lists a prefix that fits one page.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/store-with-only-first-listings-is-never-collected.py`.
