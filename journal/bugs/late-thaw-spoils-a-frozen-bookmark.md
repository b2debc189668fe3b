# A late thaw spoils a frozen bookmark

**Found by** a model, when it [spared such steps](timed-out-thaw-kills-the-database-that-it-started.md). **State:** open.

## How it showed

A thaw runs its step in a session of its own, as `su -c` does, and outlasts its timeout. That step is spared, and thaws the application in the midst of the next freeze. The bookmark is made all the same, as a frozen one.

## Cause

A thaw's other sessions are spared, since they may be servers that it has started. The next freeze does not ask whether any still runs.

## What was tried

Killing them all killed a database, and was taken back.

## Test

`tests/known_issues/wrong/late-thaw-spoils-a-frozen-bookmark.py` is expected to fail.
