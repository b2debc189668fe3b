# A recovery's report drops its moment's warning

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The report had no warning for a moment that `restore` warned of.

## Cause

The standby's old note replaced what the store said.

## Fix

The report has the store's verdict, and takes from the standby only its doubts about the disks.

## Cost

None.

## Test

`test_a_recovery_reports_what_the_store_says_of_its_moment_now`.
