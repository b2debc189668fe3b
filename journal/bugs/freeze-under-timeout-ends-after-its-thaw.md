# A freeze step under `timeout` ended after its thaw

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

The hook was `timeout 60 suspend-writes && echo frozen`, and its time ran out. The splitter killed the shell and thawed. Three seconds later the application froze, for good.

## Cause

Only the shell's process group was killed and awaited, and `timeout` makes a group of its own.

## Options

| Option | |
| --- | --- |
| A session alone | `su -c` and `setsid` leave that too |
| A control group | It needs delegation, which a splitter outside systemd does not have |
| The splitter as a subreaper | Its successor after a crash would inherit nothing |
| **A session, and descent** | Built. A process belongs to the hook if its parent does, or the founder of its group or session |

All of them are stopped, until a search finds no more, and then killed: the child of a killed process could no longer be traced. Only a daemon escapes, which has left both the session and its parent, as a service that the hook restarts does.

## Test and cost

`test_steps_of_a_freeze_that_leave_its_process_group_end_before_the_thaw`, at a stop and after a crash. A hook has no controlling terminal. A kill reads `/proc` at least twice more.

## The daemon

A step that made itself a daemon still escaped. [One rule](../hooks.md) closed that: the hook's outer shell is a subreaper, and a freeze that has not succeeded leaves nothing running.
`test_steps_of_a_freeze_that_leave_its_session_end_before_the_thaw` and `test_a_freeze_that_fails_leaves_no_daemon_to_freeze_later` show it.
