# A restore of all groups was audited without their names

Found by a model, by reading its own [fix](restore-of-many-groups-audits-only-the-first.md).

## How it showed

`restore --all` was audited by those words, so the audit log did not say which groups were read. Nor did it for `recover`.

## Cause

An entry is made from the command's words, before its groups are known.

## Fix

Both commands add a second entry with their groups, before they read any.

## Test

The case.
