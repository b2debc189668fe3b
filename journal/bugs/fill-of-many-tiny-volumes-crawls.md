# A fill of many tiny volumes crawls

**Found by** a model, in [a run of every feature](../every-feature.md), and again by a model tester. **State:** open.

## How it showed

A group of 700 volumes of 4 KiB is filled onto new disks. That is under 3 MiB, yet it takes minutes.

## Cause

Not traced. By reading, each volume makes its own pin, and lists all bookmarks.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/fill-of-many-tiny-volumes-crawls.py` is expected to fail.
