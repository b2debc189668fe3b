# One node's jump moves the cluster's time

**Found by** a model tester of the fixes. **State:** fixed in part.

It came with the fix of [a paused machine](paused-machine-mislabels-history.md).

## How it shows

One node of three is down, and both clocks of a follower jump 10 s ahead, as a virtual machine's can. The leader, whose clocks are right, logs that they "have stood still for 10.0s", and labels each write 10 s late from then on. Times in the first 10 s exit with 5. Each later time exits with 0, and lacks the last 10 s of saved writes.

It is enough that the third node is paused for 3 s. After a jump of an hour the leader then follows and steps back, and every time of the next hour is refused.

## Cause

`ClusterClock::make_up_for_standstill` takes the word of one node if no other answers. The survey then counts the silent node for the new offset, so that stays.

## Options

| Option | |
| --- | --- |
| Require most nodes | A pause while one node is down would mislabel writes again |
| Ask the store alone | It may be down, and a follower seldom hears it |
| Make every lone witness a dispute | A plain pause would refuse all times until a third node answers |
| **Ask whether the witness ran through the time that it gained** | Built |

Each node wakes four times a second, and adds up the waits of over 750 ms as *leapt*. A witness that ran while it gained proves a standstill, as before. If over half of the gain was leapt, either clock may be right:
a jump looks like a stall beside a paused machine. Unless most nodes show the same, that is a dispute, on both sides, so a leader that jumps finds out too. Both nodes take the earlier wall clock, and times are refused
until most clocks agree, or the store's does and the two are over 4 s apart.

## Test and cost

`Log.ALeapOfOneOfTheOnlyTwoClocksIsADispute`, for a follower and for the leader. One more field in a node's health. The times of the dispute are refused for good, [even if the leader was right](paused-follower-and-a-stalled-leader-refuse-right-times.md).
A leader that jumps an hour still leaves its log an hour ahead if it labels a record first. A jump that comes with a longer pause of the other machine, between the same two readings, is taken for part of the pause.

## The fix by design

[Clocks as evidence](../clock-readings.md) replaced the rules above. A node that has not run for 750 ms labels nothing until it has read the others. In a tie it asks the store. No node's monotonic clock moves another's time any more.

Tested by `Log.ALeapOfOneOfTheOnlyTwoClocksDoesNotTakeTheLogWithIt` and `StoreClock.KeepsALeaderThatLeapsBesideOneNodeFromCostingAnyTime`.

## A second model's reading

The tests assert leaps of 10 s and an hour. The row is not closed: a leap of under 750 ms still mislabels for up to a second, and no test has a jump during a longer pause of the other machine, which the row also named.

## Confirmed labels

A leap of under 750 ms looked like an idle moment, and its late labels stayed unrefused if the leader died before its next round. A copy's clock cannot be earlier than the label, so [its answer now proves the leap](../confirmed-labels.md) before the commit.
Tested by `Log.ALeaderThatLeapsAndDiesMislabelsNothing`.

## What is left

No wrong answer is known. A leader that leaps by under a minute beside one other node, with no store to ask, keeps its time. Its log runs ahead, and those times are refused (`KnownIssue.LeaderThatLeapsBesideOneNodeAndNoStoreTakesItsLogAlong`).
The nodes read the same as when the leader stalls while the other machine is paused.

## Why no design could mend the rest

This covers two nodes that answer, beside a store that gives no date. In one history the leader's machine, with its host, leaps by d. In the other the second node's machine stands still for d, while the leader's and the host's processes stall.
All readings and messages are the same. The labels are late in the first and right in the second, so refusing is the only answer that is never wrong. The refusal is lifted if the third node returns and shows the second.

It does not cover a store that gives dates. That decides from 2 s on. The turn of its second could decide smaller disputes too. That was not built: a store whose clock is off by as little as the pause would turn a needless refusal into a wrong answer.

## Checked by a model reader

**It holds for what it claims, and the row stays.** With two nodes and no date, a leap of the leader's machine and its host equals their stall beside a paused second node. That is now a limit.

It does not cover a store that gives dates, or a leader that ran throughout. One that wakes often enough knows that it has not leapt, so the other node has stood still, as in `KnownIssue.PausedNodeBesideOneOtherCostsRightTimes`. Nor does it treat the rest of the row.
