# A failed check takes back moments that were served as exact

**Found by** a model, by reading its own [fix](../exact-or-refused.md). **State:** fixed, but for a disk that a restore or a standby had verified.

## How it showed

A moment during a disk's check can be served as exact, and fall into a gap when that check fails.

## Cause

Such a moment counts as exact while the application has read only checked ranges, but a failed check opened its gap from the start.

## The fix

[Reads are now checked](../checked-reads.md), so such a moment is the point with the application's writes, whatever the disk held. The gap begins where the moments stopped being exact: at the first copy of something unchecked, or else at the finding.

## What is left

A verified disk is read unchecked, and its moments count as exact. If it has rotted since, the application may have read that, so the gap still begins at the start.
Keeping those moments would hide that. Checking its reads would close it, but every failover would then wait for the store, as a fill does: 33 to 82 s to PostgreSQL's first commit, [against 20 s](../first-write.md#what-it-does).

Until the check reaches the rot, [nothing that the host has](standby-vouches-for-a-rotten-disk.md#what-any-fix-must-give-up) tells such a disk from a sound one. So a moment of that time gets the same answer for both.
If that is a refusal, no failover has a point until all of its disks have been read. If it is "exact", then for the rotten disk it must later be taken back, or stay though the application may have written on top of wrong bytes. Taking it back is the least harm. No second model has checked this argument.

## Tests

`WrongDisk.ItsMomentsStayExactAndARollbackMendsItWithEveryWrite`. `KnownIssue.AVerifiedDiskThatFailsItsCheckKeepsItsExactMoments` is expected to fail.
