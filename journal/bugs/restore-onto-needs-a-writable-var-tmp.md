# `restore --onto` needs a writable /var/tmp

**Found by** a model tester. **State:** open.

## How it showed

`restore --onto` fails where `/var/tmp` is read-only, and does not name `--scratch`.

## Cause

By reading, `cli/restore.cc` always makes a scratch folder.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/restore-onto-needs-a-writable-var-tmp.py`.
