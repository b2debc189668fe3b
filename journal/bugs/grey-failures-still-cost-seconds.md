# Some grey failures still cost seconds

**Found by** a model, by reading its own [fix](leader-that-drops-large-packets-keeps-its-logs.md). **State:** open.

## How it showed

A leader's port begins to drop packets of over 1,500 bytes. Its log is moved, but a write waits for over 3 s.

## Cause

A node is judged by its peers, over several seconds. A move seals the old epoch before it opens the new.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

`tests/known_issues/hangs/grey-failures-still-cost-seconds.py` is the case of the first, and is expected to fail.
