# A freeze outlived its crashed splitter

Found by a model tester of the core.

## How it showed

A splitter was killed while its `freeze` command was at work. The next one thawed at once. Then the old command took effect, and the application was still frozen 45 s later, under a `protected` group.

## Cause

The command has a process group of its own, and the marker did not name it.

## Options

| Option | |
| --- | --- |
| Have the kernel kill it with its parent | That reaches only the shell, and waits for no call that is stuck in the kernel |
| A lock that the command inherits | The first idea. A freeze may leave a helper running that holds a database's lock until `thaw` ends it, so the thaw would wait for itself |
| Find it by a word in its environment | A service that it restarts inherits that too |
| **The marker names the shell: its number, its start time and the boot** | Built |

The shell waits for a line on a pipe until the marker is saved, so no command runs unnamed. If the next splitter finds that shell running, it kills the group and waits for all of it, as after a timeout. If the shell has gone, it kills nothing, and waits
only for members that have a kill pending: the last splitter may have died while a killed `fsfreeze` was stuck.

## Cost and test

A freeze saves its marker twice, both before the application is frozen. A marker of 0.2.0 is empty, and names nothing. A `thaw` is [named too](thaw-outlives-its-crashed-splitter.md).

`test_thaw_follows_the_freeze_of_a_splitter_that_was_killed` shows it. No test has a killed command that is stuck across a restart.
