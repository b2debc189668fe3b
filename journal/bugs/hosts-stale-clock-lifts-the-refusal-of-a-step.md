# A host's stale clock lifts the refusal of a step back

**Found by** a model tester, who tried [the fix for times just after a step](times-just-after-a-step-back-give-earlier-writes.md). **State:** fixed.

## How it showed

The nodes and the host were 10 s fast, beside a store that sent no date, and all were mended at once. A time from 0.5 s after the step was refused at first. If it was asked for from about 1.4 s to 5 s after the step, it often
restored with exit 0, and lacked 9 s of writes. Then it was refused again. If all nodes restarted in those seconds, or the clocks stepped again, it was served for good, as were the other times up to that event.
The leader had noticed the step in each run. That breaks "a restore is exact or refused".

## Cause

By reading: `HostClocks::hear()` in `node/log/host_clocks.cc` keeps a host's greatest offset for one or two windows of 3 s. So after a step back the host still seems to lead by the whole step, and `read_outside()` notes that in the step's reading.
`is_outvoted()` in `stored/format/clock_readings.cc` takes it for a vote for the old time, and `judge()` then leaves out the refusal of the times that are shown twice. A later reading of the same leader mends that (`outside_at()`), but only if one comes, and the log has run evenly until then.

Also, the refusals of those two readings are open at both ends, so `group show` lists the one instant between them as restorable.

## Fix

A node forgets the hosts' clocks when the nodes' step back, and hears them afresh. Without the store's date it notes no vote of theirs for 10 s, since a host may step a little later.

We first let the judge clear those times only with the store's vote. `Log.ClocksThatARestartMendsAreRefusedUntilThen` failed: nodes that alone go back ten minutes, beside a right host and no date, would cost ten minutes of right times for good.
A host that keeps the old time for longer than 10 s looks just like that one. It still lifts the refusal until it is mended, which is the limit for nodes and hosts that are wrong together.

## Test

`Log.AHostThatStepsTooLiftsNoRefusalOfTimesThatAreShownTwice`, and [the case](../../tests/known_issues/fixed/hosts-stale-clock-lifts-the-refusal-of-a-step.py).
