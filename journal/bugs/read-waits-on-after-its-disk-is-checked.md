# A read waits on after its disk is checked

**Found by** a model tester, in the change that [compares a range before it is read](../checked-reads.md). **State:** fixed.

## How it showed

The store failed during the check of a `--from` disk, so a read waited. The check passed on checksums that a node had in memory. That read still waited for the store, and `--replace` was refused meanwhile.

## Cause

The read looked at its range only between requests for the point's bytes, and such a request outwaits any outage.

## The fix

The request is dropped as soon as the read [no longer needs it](bypass-frees-no-read-of-a-checked-disk.md#the-fix).

## Tests

`WrongDisk.AReadWaitsForTheStoreOnlyWhileItsRangeIsUnchecked`, and `tests/known_issues/fixed/read-waits-on-after-its-disk-is-checked.py`.
