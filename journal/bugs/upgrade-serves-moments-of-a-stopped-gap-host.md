# In the upgrade, moments of a host that writes alone are served

Found by a model tester that followed the upgrade as an operator. It is open, and the upgrade's steps avoid it.

## How it shows

The splitter of a `gap` group is stopped on 0.2.0. Its host reboots while the nodes are down, so the old splitter starts, and serves alone. Until that host is upgraded, the new cluster makes
bookmarks and restores later moments without those writes. It calls them unproven, and exits with 0. Afterwards they are in a gap.

## Cause

It is [an earlier bug](stopped-gap-host-writes-alone.md), whose fix has a stop say that it holds later moments. The stop of an earlier release does not say so.

## Options

| Option | |
| --- | --- |
| Read an old stop as a hold | It changes what a stored record means, and refuses bookmarks that 0.2.0 has served |
| This release's first epoch logs a hold for each stopped volume that may start alone | It needs a new record. It also misses the writes from before that epoch, as in this case, unless it reaches back over moments that were served. Not built |
| **The upgrade masks the splitter's unit until its host is upgraded** | No old splitter starts. It does not help one that something else starts |

## Test

[The case](../../tests/known_issues/wrong/upgrade-serves-moments-of-a-stopped-gap-host.py) is expected to fail. It needs the programs of 0.2.0, and gives no verdict without them.
