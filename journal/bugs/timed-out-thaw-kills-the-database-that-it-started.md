# A thaw that timed out killed the database that it had started

Found by a model tester of the fixes. [Killing all that a hook has started](freeze-under-timeout-ends-after-its-thaw.md) had brought it, and it was never released.

## How it showed

The thaw was `pg_ctl start`, and the start took longer than the hook's timeout. The server was killed with the hook, in 3 of 3 runs.

## Cause

That fix meant to spare daemons, and knew one by its parent being gone. `pg_ctl` waits for its server, which is in a session of its own but still its child.

## Options

| Option | |
| --- | --- |
| Spare every other session | `su -c` makes one too, and a freeze under it would take effect after its thaw again |
| **Spare them for a thaw alone** | A thaw is what starts servers. A freeze is still killed whole |

A thaw's step under `su -c` or `setsid` thus outlives its timeout, as in 0.2.0, and could end a later freeze early. That bookmark would still be a consistent moment, like a power cut. Killing a database is worse.

## Test and cost

`test_a_thaw_that_is_killed_leaves_the_server_that_it_waits_for`, after a timeout and after a crash. The marker has one more word while a thaw runs.
