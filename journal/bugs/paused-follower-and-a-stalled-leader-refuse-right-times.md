# A paused follower and a stalled leader refuse right times

**Found by** a model tester of the clocks. **State:** fixed.

It came with the fix of [one node's jump](one-nodes-jump-moves-the-clusters-time.md), which was a wrong answer.

## How it shows

One node of three is down. A follower's machine is paused for 10 s, so that both its clocks stand still, and the leader's process stalls for the same time.
The leader, whose clock is right, steps back to the follower's time. Every time from the pause until most clocks agree again exits with 5, for good. No restore gave wrong bytes.

## Cause

A stall beside a paused machine looks like a jump, so `ClusterClock::make_up_for_standstill` calls it a dispute. `survey` takes the earlier wall clock, and only then asks the store.
So the store can confirm the earlier clock, but never the later, which is the right one after a pause.

By the code, the step back is also an upset, so the refusal reaches back to a restart of every copy in the day before.

## Options

| Option | |
| --- | --- |
| Undo that fix | The wrong answer would return |
| Compare the store's clock with both before moving | Not tried. A follower seldom hears the store, and it cannot tell clocks that are under 4 s apart |

## The fix by design

[Clocks as evidence](../clock-readings.md) replaced the rules above. The leader keeps its time in a tie, and a dispute is only a reading. The store's clock or its end shows that the labels were right.

Tested by `Log.APausedFollowerAndAStalledLeaderCostNoTimeForGood`.
