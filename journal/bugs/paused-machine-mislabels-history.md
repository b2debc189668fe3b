# A leader whose machine was paused labelled writes too early

Found by a model tester of the core.

## How it showed

One node of three was down. The leader's machine was paused for 15 s, so that both its clocks stood still. It woke, kept its log, and labelled each write 15 s early until its time service stepped it.
A time in the pause restored with a write that was sent 12 s later.

## Cause

The cluster's time is carried on the monotonic clock, which was trusted. The node's own wall clock, and the silent node, both counted for that stale time, and outvoted the one right answer.

## Options

| Option | |
| --- | --- |
| Let no silent node count | One wrong wall clock of two would move the time, or put it in dispute |
| Compare the nodes' cluster times | Those also step when most wall clocks do |
| Let a copy refuse a record that is labelled too early | It cannot tell that from a slow message, and it is on every write's path |
| **Compare monotonic clocks** | Built. Such a clock loses time far more easily than it gains any, so one witness is enough, [if it ran meanwhile](one-nodes-jump-moves-the-clusters-time.md) |

A node that finds the others' monotonic clocks over a second further on than when it last read them moves its time on by that much, as far as their wall clocks bear it out. Of several answers it takes the lower median, so
one clock that jumps moves nobody while a third node answers. That is a *standstill*, and no step: it mends nothing, and says nothing about other nodes' labels. A log whose last record lies between the
reading before and the correction refuses that stretch. Any other log refuses nothing.

## What that left

The node finds out with its next reading, within about a second. If it labels a write in that second, and loses the log before it has noted the stretch, that label stays.
A test showed it. The next leader would have to hear of the standstill from another node.

## Test and cost

`Log.ALeaderWhoseMachineWasPausedRefusesWhatItLabelledTooEarly`. One more field in a node's health.

## The fix by design

[Clocks as evidence](../clock-readings.md) replaced the rules above. The host's frame carries its wall clock, so the leader finds out before it labels a write. If it then cannot tell which clock is right, that reading goes into the log ahead of the write, so a successor has it.

Tested by `Log.APausedLeaderBesideOneNodeMislabelsNothingEvenIfItDiesAtOnce` and `Log.APausedLeaderOfThreeNodesMislabelsNothing`.

## A second model's reading

The tests assert true labels where the host's clock is right. The row is not closed, since [the design](../../docs/design/time.md#limits) admits a narrower form of it: a host's clock that is up to 50 ms slow, or has just stepped, hides a pause, and nothing is refused if the leader then dies. No test shows that.

## What is left

If the host is paused with the leader, or its clock steps back just then, its frame looks like a slow one. A write is then labelled too early, and that stays unrefused if the leader dies within the second. If the leader lives, it refuses those times (`Log.AHostThatIsPausedWithANodeGivesNoWrongTime`). `KnownIssue.LeaderThatIsPausedWithItsHostAndDiesMislabelsHistory` shows it. A follower's clock in its answer would show the pause before the write is acknowledged.

The simulator's seed 8934 shows it, at `b186e667` and since. A node and the host stand still together for 302 ms. The node takes the log over and labels writes, and loses power 0.87 s after it woke, before its next round. Its next life finds the dispute, and refuses times only from the log's end.
