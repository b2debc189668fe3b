# In the upgrade, moments of a host that writes alone are served

Found by a model tester that followed the upgrade as an operator. It is fixed.

## How it shows

The splitter of a `gap` group is stopped on 0.2.0. Its host reboots while the nodes are down, so the old splitter starts, and serves alone. Until that host is upgraded, the new cluster makes
bookmarks and restores later moments without those writes. It calls them unproven, and exits with 0. Afterwards they are in a gap.

## Cause

It is [an earlier bug](stopped-gap-host-writes-alone.md), whose fix has a stop say that it holds later moments. The stop of an earlier release does not say so.

## Options

| Option | |
| --- | --- |
| Read an old stop as a hold | It changes what a stored record means, and refuses bookmarks that 0.2.0 has served |
| The upgrade masks the splitter's unit until its host is upgraded | What 0.3.0 did. It does not help a splitter that something else starts |
| **A new epoch's snapshot holds each such volume, from the end of the old log** | We had thought that this needs a new record, and must reach back over moments that were served. It needs neither: a snapshot carries any state, and nothing was served while the nodes were down |

What 0.2.0 itself served after the stop stays as it was, with its warning.

The upgrade from 0.3.0 does not bring the kind back. That release's stop holds later moments, and [the switch](../upgrade-without-a-stop.md) waits for a host that may start alone.

## Tests

- `Upgrade.AStopThatAnEarlierReleaseLoggedHoldsBackTheMomentsAfterTheNodesStopped` logs a stop as 0.2.0 did. It replaces the case that needed the programs of 0.2.0, which are no longer built.
- `test_no_moment_is_served_of_a_stopped_gap_host_that_writes_alone_on_the_old_release`, in `tests/system/test_upgrade.py`, has the real programs of 0.3.0.
