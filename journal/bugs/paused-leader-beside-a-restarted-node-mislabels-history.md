# A paused leader beside a restarted node mislabels history

**Found by** a model tester of the clocks. **State:** fixed.

## How it shows

One node of three is down. The second is killed, the leader's machine is paused for 3 s, so that both its clocks stand still, and the second starts again.
The leader keeps its log, and labels each write 3 s early until the third node returns or its wall clock is mended. Those times restore with exit 0 and later writes, for good.

The store's clock does not show 3 s. After a pause of 10 s, a spell of about 30 s stayed wrong, and one of about 55 s was refused once the clock was mended.

## Cause

[A standstill](paused-machine-mislabels-history.md) is found by comparing two readings of another node's monotonic clock. `ClusterClock::read_clocks` has no such pair for a node that has restarted.
In `survey` the silent node then counts for the leader's time. The restarted node is in dispute, but only a leader's dispute reaches the log.

## Options

| Option | |
| --- | --- |
| Let a leader take up a copy's dispute, if no other node that answers backs its time | To the leader, this looks like a node that has booted with a fast clock. Each such boot would refuse right times for good, until the third node returns |
| Compare monotonic clocks across a restart, if the machine has not rebooted | It takes a boot's id in a node's health, and misses a reboot |

Neither has been tried.

## The fix by design

[Clocks as evidence](../clock-readings.md) replaced the rules above. The host's frame shows the pause before a write is labelled, and needs no earlier reading of another node. The store's clock then decides between the two nodes. Until it or a third node does, the times are refused.

Tested by `Log.APausedLeaderBesideARestartedNodeMislabelsNothing`.
