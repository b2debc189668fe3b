# An upgrade misjudges two cases

**Found by** a model, by reading its own [fix](../upgrade-witness.md). **State:** the second case is fixed, and the first is open.

## How it showed

A node counts as ready for an upgrade after only its supervisor was set back to the old program. A `varve upgrade` that begins after the switch waits for stopped hosts.

## Cause

Nothing shows which program a supervisor will start next. Which hosts had stopped is known only to a command that ran before the switch.

## What was tried

The nodes now say after the switch too which hosts have no splitter, and a command leaves out those of the first such report that it sees. Later reports do not count, since a splitter that the switch ends is stopped for a moment.

For the first case nothing was built. The witness could ask systemd for the unit's command, but Varve runs under any supervisor, and the package's own unit has one path for every release.

Only a restart shows what a supervisor starts. But a node that is restarted before the switch runs its kept old program, so a trial restart would take every node through one more failover. We did not build that either.

## Test

`test_a_slow_host_that_has_stopped_is_named_but_not_waited_for` runs the command again after the switch, which timed out before. [The first has a case](../../tests/known_issues/hangs/upgrade-misjudges-two-cases.py), which is expected to fail: the switch is made, and writes then wait until the supervisors are set to the new program.
