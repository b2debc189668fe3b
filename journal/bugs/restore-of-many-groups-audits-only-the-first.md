# A restore of many groups was audited as one of the first

Found by a model tester.

## How it showed

`restore wiki payroll` was recorded as `restore wiki`.

## Cause

The command sent only its first argument, and the log cut details at 500 characters.

## Fix

It sends all its arguments, and `--all`. A long detail takes several entries.

## Test and cost

`Audit.NamesEveryGroupOfALongRestoreAndEachGrant` and `test_audit.py`.

400 groups take about ten entries.
