# A qcow2 primary is taken without a word

**Found by** a model tester. **State:** open.

## How it showed

`protect` serves a qcow2 file's own bytes, at its present length. A guest's first write to a new cluster of it fails.

## Cause

By reading, nothing looks for that format's signature.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/qcow2-primary-is-taken-without-a-word.py`.
