# Pins of one group, run side by side, refused each other

Found by a model tester of the operator's tools. It came with [warrants](paused-node-replays-an-old-command.md), and was never released.

## How it showed

Of 64 pins of different bookmarks at once, 59 failed after 15 s on a busy machine.

## Cause

All took the group's warrant, and each try ended the others'. The pause between tries was at most 200 ms, and did not grow.

## Options

| Option | |
| --- | --- |
| A key for each bookmark | Nothing could ever delete them safely |
| Only a longer pause | 64 commands would still take turns |
| **Make the bookmark the subject, and double the pause up to 3 s** | Built. Subjects that share a key, of any kind of command, get through by the pause |

All 64 now succeed in 3.6 s. `Warrants.SlowCommandsOnOneSubjectAllSucceed` covers the pause. A command that loses its warrant often may wait up to 3 s longer.
