# A stale disk passes if its successor's first writes were rolled back

**Found by** a model tester of the fixes. **State:** open.

It is what the fix of [a stale disk after a log's replay](bug-stale-disk-passes-after-a-log-replay.md) leaves, and no regression.

## How it shows

A volume goes on with a restored disk. 20 pages are written and rolled back, and 200 others are written. The old file is touched, and protected with an empty state directory. It is accepted, and `latest` lacks the 200 pages.

## Cause

`src/host/splitter/lineage.cc` looks at the first eight pages that were overwritten. All have been changed back, so none tells anything, and `Former::wants_more` never takes others. The eight marks are the rollback's own writes, which the old disk has.

## Options

- Drop a page from the sample once it has its old content again, and take another.
- Begin both samples again after a rollback.

Nothing has been tried yet.

## Test

[The case](../tests/known_issues/wrong/stale-disk-passes-after-a-rollback.py) is expected to fail, and passes with `CONTROL=1`.
