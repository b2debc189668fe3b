# A late thaw spoils a frozen bookmark

**Found by** a model, when it [spared such steps](timed-out-thaw-kills-the-database-that-it-started.md). **State:** fixed.

## How it showed

A thaw runs its step in a session of its own, as `su -c` does, and outlasts its timeout. That step is spared, and thaws the application in the midst of the next freeze. The bookmark is made all the same, as a frozen one.

## Cause

A thaw's other sessions are spared, since they may be servers that it has started. The next freeze does not ask whether any still runs.

## Fix

Nothing tells a step in another session from a server, but what waits for it does: `su -c` and `setsid -w` return when the step has ended, and `pg_ctl` when its server is up. So those processes are spared too, and the thaw's outer shell lives until its command has ended. A freeze fails while such a shell lives, and names it. The shell carries the group and the state directory, so a later splitter finds it too. The thaw is still run again meanwhile.

Killing all sessions had killed a database. Refusing while any spared process lives would refuse for as long as that database runs.

## Cost

A thaw that waits for ever for its server allows no frozen bookmark until somebody ends its shell. The later steps of such a thaw still run.

## Test

`tests/known_issues/fixed/late-thaw-spoils-a-frozen-bookmark.py`, and `test_no_freeze_runs_until_a_late_thaws_step_has_ended`.
