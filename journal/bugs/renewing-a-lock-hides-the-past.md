# Renewing a lock hid the past

Found by a model tester.

## How it showed

SeaweedFS dates a version anew at each renewal of its lock. `--as-of` then failed for any time, while `status` was content.

## Cause

Nothing checked that a store keeps the date.

## Fix

Each pass lists the oldest version that it has renewed once more. If the date has moved, the pass fails with that reason, and `status` says `locks-not-renewed` from the first passes on. The locks are still set.

That is only detection. `cluster create --lock` does not refuse such a store yet, and its past still cannot be read.
The tester's case passed once, and has failed twice since on a busy machine: `status` was still content when it asked. So it is expected to fail again.

## What else was considered

Ignoring dates would do for packs, which never change. But the catalogue of a time can be chosen only by its date.

## Test and cost

`LockTest.AStoreThatDatesAVersionAnewFailsThePass`.

One small listing for each pass.
