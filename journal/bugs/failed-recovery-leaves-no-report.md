# A recovery with no kit leaves no report

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The folder was empty.

## Cause

The report belonged to an object that was made after the kit was opened.

## Fix

The report is made as soon as the plan has been read, and is written whatever follows.

## Cost

None.

## Test

`test_a_test_fails_where_the_real_run_would_and_leaves_a_report`.
