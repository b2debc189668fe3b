# The kit does not notice a bucket that was put back

**Found by** a model tester, in [an earlier entry](returned-copy-hides-a-lost-catalogue.md). The manual said that tampering is detected. **State:** open.

## How it showed

Whoever has the store's keys makes a versioned bucket as it was at an earlier moment. The kit's `latest` is then old, with no warning, though the bucket's versions still show the later history.

## Cause

A reader with only the kit remembers nothing, and does not look at a versioned bucket's hidden versions.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/access/rolled-back-bucket-is-not-detected.py` is expected to fail.
