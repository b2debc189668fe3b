# A rollback lost its target while it asked, and began all the same

A model tester of the core found it. `varve rollback` asked about a retired volume, and got its answer after seven minutes. Collection had taken the target by then. The rollback began, exited with 6, and left the volume refusing its clients.

Reading the answer blocked the event loop, so the command's pin was not renewed, and lapsed after five minutes. `restore --onto` knew that, and looked at its moment again. `rollback` did not, and the leader does not judge a target.

Both now ask through one function, which lets the loop run, so the moment stays held. It looks at the terminal every 50 ms: a thread that read the answer could not be cancelled by Ctrl-C. A suspended command still renews nothing, and a gap
may be found at any time. So the moment is judged again after the answer, and a rollback's once more just before the decision, from which on the log keeps it. Judging it in the leader would close the last milliseconds too, but the log
does not know what is retained.

It costs two calls for each rollback.

`Rollback.DoesNotBeginIfItsTargetHasBeenThinnedAwayMeanwhile` shows the last look, and `test_a_command_goes_on_running_while_it_asks` that the loop runs. That test first sent a signal, and passed without the fix, since a signal also ends a blocked read.
