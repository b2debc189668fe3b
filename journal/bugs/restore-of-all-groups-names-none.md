# A restore of all groups is audited without their names

**Found by** a model, by reading its own [fix](restore-of-many-groups-audits-only-the-first.md). **State:** open.

## How it showed

`restore --all` is audited by those words, so the audit log does not say which groups were read.

## Cause

An entry is made from the command's words, before its groups are known.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

`tests/known_issues/access/restore-of-all-groups-names-none.py` is the case of the first, and is expected to fail.
