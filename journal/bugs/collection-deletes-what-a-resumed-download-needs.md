# A collection deleted what a resumed download needed

Found by a model tester.

## How it showed

A download with a `Range` ended at 16 of 200 MiB.

## Cause

Only a download without one pinned its moment.

## Fix

Any range of over one reply does.

## Cost

A pin for each such request, until it expires.

## Test

`tests/known_issues/fixed/collection-deletes-what-a-resumed-download-needs.py`.
