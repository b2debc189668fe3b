# `adopt` can fence a living site

**Found by** a model tester, in [the roll call's entry](../roll-call.md). **State:** open.

## How it showed

The first site's nodes are paused while `adopt`, without `--fence`, asks whether the bucket's owner lives. A cut from the store for those 7 s does the same. The living site is fenced for good, and its saved writes never ship.

## Cause

Silence counts as the owner's death, and a fence cannot be lifted.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/adopt-can-fence-a-live-site.py` is expected to fail.
