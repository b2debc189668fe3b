# Slow clocks that a restart mended gave later writes

Found by a model tester of the core.

## How it showed

Most clocks jumped ten minutes back, so the log's time stood still. After a restart they were right, and any time in between restored with all writes up to the restart.

## The cause

Only a running node saw the step that ended a spell, and the snapshot that opens an epoch took the new time without asking.

## The fix

Part of [one rule for wrong clocks](clocks-wrong-across-a-restart-mislabel-history.md). If a log ends inside a refused stretch, the next epoch extends it to its own time. That may also have been a long outage in which a corrected clock caught up, so what the
step back had refused stays refused, unless it was over a week.

## Tests

`Log.ClocksThatARestartMendsAreRefusedUntilThen`.

## Cost

In the example, the ten minutes before the jump can no longer be named by time.
