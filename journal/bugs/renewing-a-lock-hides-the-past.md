# Renewing a lock hid the past

Found by a model tester.

## How it showed

SeaweedFS dates a version anew at each renewal of its lock. `--as-of` then failed for any time, while `status` was content.

## Cause

Nothing checked that a store keeps the date.

## Fix

Each pass lists the oldest version that it has renewed once more. If the date has moved, the pass fails with that reason, and `status` says `locks-not-renewed` from the first passes on. The locks are still set.

That is only detection. On SeaweedFS itself the date is now [read from the version's id](locks-on-seaweedfs-keep-no-past.md).

## What else was considered

Ignoring dates would do for packs, which never change. But the catalogue of a time can be chosen only by its date.

## Test and cost

`LockTest.AStoreThatDatesAVersionAnewFailsThePass`.

One small listing for each pass.
