# A leader whose machine was paused labelled writes too early

Found by a model tester of the core. **State:** fixed in part.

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

## Confirmed labels

If the host was paused with the leader, or its clock stepped back just then, its frame looked like a slow one. A write was labelled too early, and that stayed unrefused if the leader died within the second.
In the simulator's seed 8934 a node and the host stood still for 302 ms. The node took the log over, labelled writes, and lost power 0.87 s after it woke.

Now [a copy's clock confirms each label](../confirmed-labels.md) before it is committed. Tested by `Log.ALeaderThatIsPausedWithItsHostAndDiesMislabelsNothing`.

## What is left

The leader wakes with its host and labels a write, and dies or is deposed before a copy has answered it. The other copies [hold it unstored](../confirmed-labels.md#a-copy-holds-a-late-record), so a failover drops it (`Log.ALeaderThatIsLostAsItWakesWithItsHostMislabelsNothing`).
It keeps its early label if the leader's own copy answers the seal, or if the pause was under twice the last write's latency. It was never acknowledged by that leader.
`KnownIssue.BlackoutAsALeaderWakesWithItsHostMislabelsAWriteInItsOwnJournal` shows the first.

Two histories leave the same disks. In one, the write is sent at L, labelled L and acknowledged, and the power fails 1 ms later. In the other, it is sent at L + P and labelled L, and the power fails then. A time between must have
the write in the first and lack it in the second. So a design that stores a write before another machine's clock has confirmed it must either serve a wrong time here, or refuse the times of every power cut.
That is no limit of all designs: [two others](../confirmed-labels.md#options) would close it, at a price on the write path.

| Way to close it | The promise that it breaks |
| --- | --- |
| The leader stores only after a copy's receipt | A prompt write pays no extra message or wait |
| Refuse the times after a record that only the leader has | A power cut refuses no time |
| Drop a record that only the leader has | An acknowledged write survives the other copy's going back to a snapshot, which leaves the same disks |

## A second model's check of that table

It is not accepted as a limit, and the row stays open.

- The first line names a cost, and no promise of the manual. The cost was never measured, and [the options](../confirmed-labels.md#options) reason that a prompt write would wait no longer.
- The second line holds, but only for a power cut that finds a record on the leader's disk alone, and only for times from that record on. It is not every power cut: since copies hold late records, the two histories above leave different disks, as the acknowledged write is on a copy too.
- The third line holds.
- No line covers a pause of under twice the last write's latency. That follows from the allowance, which was chosen for throughput.

## Closed: unconfirmed times

The table lacked a fourth way: [serve those times with a warning](../unconfirmed-times.md). The successor does so from a write that only the leader had stored. A pause that a copy lets pass is shorter than that write's own time in flight, or has the warning too.
A tick whose label the copy's answer has shown to be wrong is made again, so a bookmark shows the true time.

`Log.ABlackoutAsALeaderWakesWithItsHostLeavesNoWrongTimeExact` replaces the known-issue test. `Log.ASlowWriteHidesNoPauseFromTheCopy` and `Log.ATickAsALeaderWakesHasTheTrueTime` have the other two parts.

## Every copy is paused too

A copy's clock is taken to be independent of its leader's. If the host and every copy stand still together, they confirm each other until the leader's next round, and nothing is noted if it is lost first.
With three nodes that is the limit of most nodes that are wrong with the hosts. With five it is a minority, so it is open: `KnownIssue.PauseOfAHostAndEveryCopyMislabelsTheLastWritesOfALostLeader`.

If all three then lose power, the disks are those of a power cut just after an acknowledged write. So it can be closed only by asking most nodes before each acknowledgement, or by a warning on the last second and the outage of every power cut.

## A second model's check of unconfirmed times

The blackout and the bookmark are closed. Two cases are not accepted as limits, and stay an open row.

- **Every copy is paused too.** The disks are those of a lawful power cut, but one warning is true of both histories. It could run from the last round that most nodes confirmed to the recovery. That refuses nothing, slows no write and breaks no promise. Leaving it out is a choice.
- **A short pause.** It is narrower, and not gone: a pause that is shorter than the write's own time in flight still makes its label that much too early, which on a slow link is over 3 ms. The copy's own time of receipt would bound it.

## A copy that outlives its leader asks the others

The rule is now that **a lost leader's last labels are exact only if most nodes have borne out a copy's clock since.** Otherwise the times from the last such round to the next leader's start have a warning.

| Who is left | What happens |
| --- | --- |
| The copies are most nodes | They have confirmed each label already |
| A copy that has not restarted | It reads the other nodes now, unless it has since the last write. It knows then whether it was paused, and since when |
| None | The leader's last round is taken to be as old as it can be: 2 s, with up to 12 nodes. A log with no write since has no warning |

| Option that lost | Why |
| --- | --- |
| Warn after every lost leader | Each failover under load would cost its last second |
| Trust the new copy's answer to the opening | It may have been paused too, and one of seven is no majority |
| Warn at once, and lift it after the next round | A restore just after an ordinary failover would warn or wait, and a second failover would make that final |
| Log every round | A record each second for every log, to narrow a warning by a second |

A failover or move of a busy log costs one round of readings, which all logs of the lost leader share, and during which that node labels nothing. This was not timed.
With four or more nodes, a power cut under writes now leaves a warning on its last 2 s and its outage.

`Log.APauseOfAHostAndEveryCopyLeavesNoWrongTimeExact` replaces the known-issue test, and `Log.ACopyThatOutlivesItsLeaderConfirmsTheLastLabels` has the ordinary failover and move.

Two cases are left, both by reading:

- **A short pause**, as above. To the copy, a write that was labelled 10 ms early is one that took 10 ms longer. A warning from each label to its receipt would be true of both, so ordinary failovers under load would leave one.
- **Copies that are also cut off** from the other nodes for over 2 s, and are then all lost. Their last good round is older than is assumed. Only a leader that logs how long it has gone without most nodes would tell.

## Both cases have a test, and neither is a limit

| Test in `KnownIssue` | The label is early by | What would close it |
| --- | --- | --- |
| `PausedMachineMislabelsHistoryIfThePauseIsShorterThanTheWrite` | 19 ms, after a pause of 20 ms that follows writes of 120 ms | A successor that warns from each unconfirmed label to the copy's receipt |
| `PausedMachineMislabelsHistoryIfItsCopiesAreCutOffAndThenLost` | The whole pause: 40 ms there | A leader that logs since when most nodes have not borne its clock out |

We tried to argue that the first is a limit, since to the copy a pause looks like a slow message. But the copy's time of receipt lies between the sending and the acknowledgement in both histories, so a design that labelled by it would be right in both.
It is within the [stated precision](../../docs/design/time.md#precision), which allows a write's own time in flight.

For the second we looked at `unconfirmed_after`, which a successor already turns into a lasting warning. But a reader waits while that is set and no host objects. So with half of the nodes down, every restore to a recent time would fail. It needs a field of its own, and was not built.

## Closed: copies that are cut off

A leader whose copies are not most nodes now logs `borne_out_until` once 2 s have passed without a round that most nodes bore out, before it labels another write. A successor that finds no running copy leaves the times from then on unconfirmed. No reader waits for that field, and the next good round clears it.
At first every log noted it, idle or not. On slow processors rounds are late, and those records added to the overload.

The price: if half of the nodes are out of reach and every copy is then lost, the times since are refused, and not only the last 2 s. A failover with a running copy did that already.
`Log.PausedCopiesThatAreCutOffAndThenLostLeaveNoWrongTimeExact` replaces the known-issue test. The short pause [is left](exact-time-can-hold-later-writes.md).

## Evidence instead of silence

The last three rules refused right times after ordinary failovers, moves and power cuts. Labels are now refused only [if a clock speaks against them](../evidence-against-labels.md). The tests above still pass, since a paused machine's clock is still behind when it answers the seal.
Copies that are destroyed answer nothing, but what outlives them was shipped. So before a catalogue the leader reads a node that has no copy, and looks at the store's date (`StoreClock.TellsTheCatalogueOfAPauseOfCopiesThatAreCutOff`).

## A pause that passed for a step

In seed 1229 of `41bf4974`, a leader and its host stood still for 3.9 s. One other node restarted meanwhile, and the third was down. The leader labelled a write on waking, and its wall clock was mended 63 ms later, before it had read another.
No node had run through the pause, so it saw only two clocks that had both stepped. A step leaves earlier labels standing, and the time 3.43 s restored a write of 7.34 s.

Only a node that has kept pace shows that the leader has run. Without one, a step forward now refuses the times since the last round that most nodes bore out, as a pause does. The test is `Log.NorDoesItIfItsHostWasPausedTooAndItsClockIsMendedAtOnce`.
With a pause of 3 s it passed without the fix, probably since its host, which is not really paused, had left that leader by then. With 300 ms it fails. The seed was not replayed with the fix.

## Why no design could mend the rest

Two cases are left. In both, the host is paused with the nodes, their machines lose power before another node's clock is heard, and their clocks are right again when they boot.

| Paused | The power fails | Too early |
| --- | --- | --- |
| The leader | Before a copy has the write | That write, which nobody acknowledged. It is outside the precision only if the pause was longer than the outage |
| Every copy, among four nodes or more | Within 2 s | The writes since, if none was read or shipped |

Take the history with no pause, in which the host sends the same writes at their labels, and the outage is longer by the pause. Every disk and every clock is the same afterwards, and the other nodes saw silence for as long. That is an ordinary power cut, whose times must be served.

This holds for any design that stores a write before a machine outside the pause has answered. One that waits for such an answer closes the case for that set of machines, at a message for every write, and has the same case with that machine paused too.

## Checked by a model reader

**It is no proof for all designs, as it says itself, so the row stays for these two cases.** The short pause is [the stated precision](exact-time-can-hold-later-writes.md#checked-by-a-model-reader).

| Paused | A design that mends it, and refuses no time of a power cut |
| --- | --- |
| The leader | It stores a write only once a copy's clock has confirmed the label |
| Every copy | A write is acknowledged only once most nodes' clocks have confirmed its label |

Those cost a message for each write. They do not have the same case again: with most nodes paused beside the host, it is the limit of most clocks that are wrong.

Both cases were refused before, together with every power cut, and are now served with a wrong time. No test shows them: the ones that are cited leave the paused clocks behind at the boot.

## What the one design costs

A paused machine has no clock that shows the pause, and any minority may be paused with the host. So only one rule mends both cases: label a write only after a round of readings, begun after it arrived, that most nodes have borne out.
Waiting only with the acknowledgement is not enough, since the stored write keeps its early label.

It was tried for its cost, with `raise_alarm()` at the top of `ClusterClock::hear()`. That serves one write at a time, asks every node, and was not run against the tests.
These are 8 KiB writes with a sync each (`bench.peers --jobs commit8k`), with all nodes on one machine of 32 cores, in three alternating runs:

| Nodes | p50 today, µs | With the rule | Writes a second today | With the rule |
| --- | --- | --- | --- | --- |
| 3 | 668 to 717 | 782 to 864 | 1,221 to 1,284 | 1,031 to 1,127 |
| 12 | 717 to 791 | 995 to 1,204 | 1,060 to 1,179 | 732 to 879 |

A real network adds its round trip, and the messages for each write grow with the cluster. A version that sends less could be cheaper, but not below an answer from half of the nodes. It was not taken, and the row stays.

Nor would it end the kind. Let the paused machines be cut off from the others from their waking until their power fails. The same history without the pause leaves the same disks and clocks. In that one writes must go on, and no time may be refused, since the clocks agree.
So every design that keeps those two promises has the case with a cut. Nobody else has checked this argument.

## Checked by a model reader: the case with a cut

**It holds for a host and every copy,** if they reach no other node, no member of etcd and no store from their waking to their power cut. No clock outside the pause is then heard, so the history without the pause is equal.
The manual lets two nodes take writes, and refuses no time for a partition or a power cut, so that history must be served. That is now a limit.

It fails for a leader alone. Cut from its copies, it can acknowledge nothing in either history, so it loses nothing by storing a write only once a copy has confirmed the label.
Without a cut, both cases have the design above. Its cost is a price and no proof, so the row stays.
