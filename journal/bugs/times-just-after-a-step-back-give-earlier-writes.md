# Times just after a step back give earlier writes

**Found by** a model, which checked [another bug's proof](fast-clocks-pass-once-the-leaders-is-mended.md#a-second-models-check). **State:** fixed, but for [a limit](#checked-by-a-model-reader).

## How it showed

The nodes and the host are 5 s fast together, and the store sends no date. Every clock is mended at once. A time from 0.1 s after that restores with exit 0, and has 11 of the 20 writes that were acknowledged before it.
It did so in three runs of three, and in one on the programs from before the latest fixes. If the leader is killed a few seconds after the step, so does a time from 1 s after it.

A time from 3.7 s after the step is refused. So is the first one if the store sends its date.

## Cause

`judge`, in `stored/format/clock_readings.cc`, refuses the times that the clocks show twice from `reading.clock` on. That is when the leader noticed the step, a second or two after it happened.

A step forward had the same fault, if it was shorter than the time that it took to notice. The times in between gave later writes.

## Fix

The clocks stepped at some time since the last round that changed nothing. The node keeps that round's time, moved by the step. After a step back it is the `clock` of the next reading, so the judge is unchanged,
and still lifts the refusal if the step proves wrong. A node that saw the step says the same if it takes over a log while the times are shown twice. After a step forward, the error begins no later than that time.

It costs up to one round's worth of times from before the step: about a second, or 10 s in a large cluster.

Two other ways were weighed, and not built. A fixed allowance in the judge is too long for a small cluster, and too short for a node that was cut off. An earlier `after` would refuse a whole day for clocks that go back a day by mistake.

A time that was asked for before any node had noticed the step was still served. Now a leader reads its own wall clock whenever a reader asks. If that has stepped since the last round, or the step is not logged yet, the times that it may touch have no verdict, and the reader waits.
One node's step can so delay a restore by a round.

## What that left

A step was still dated from the next leader's start if the old one did not log it, and the next one was not running then. By reading, so it is if that takes over more than 2 s after the clocks have caught up.
No node knows how long the log had no leader, since only the wall clock ran through that time. Refusing back to an assumed longest outage would take right times, and would still miss a longer one.

## Why no design could mend the rest

The log ends at the label E, and the nodes start again when their clocks show E - 10 s. In one history the clocks were right, the outage was short, and they came back about 10 s slow. In the other they were 20 s fast, were mended at E, and the outage took 10 s.
If the host was down too, no monotonic clock ran through it, and the store's date decides nothing. So the two leave the same disks and readings.

The time E - 15 s is sound in the first, and must be served. In the second it gives earlier writes, as does every time before it, by the same 20 s. Those are the limit of most nodes that are wrong with every outside clock that answers.

A host that ran on could tell the size of the step, and so widen the refusal by the outage. It could not tell which side was right. So that would refuse more sound times in the first history, and leave all earlier ones as wrong in the second.

## Test

`Log.TimesAreRefusedFromAStepAndNotFromWhenItIsNoticed`, and `tests/known_issues/fixed/times-just-after-a-step-back-give-earlier-writes.py`. `Log.ATimeHasNoVerdictWhileAStepIsUnnoticed`.

## Checked by a model reader

**It holds if no machine ran through the step.** That is the limit of most clocks that are wrong with every outside one, and is merged into it.

**It does not hold if one did.** Varve's rule is to refuse the times that the clocks show twice, whichever side was right, and it does so when a running leader sees the step. The proof's objection, that this refuses sound times too, is an objection to that rule.
A host that ran on knows when and how far its clock stepped, and the unit test has such a host. So does a node's machine that was not rebooted, if the node keeps its monotonic clock and its boot beside its last label. So does the next leader that takes over late, which the proof does not treat.

A design that mends it: each of them remembers its steps, and tells a new leader, which refuses from the earliest. The row keeps those cases.

## Closed: witnesses

One rule covers the three. **Each machine carries the times of the leaders that it has heard on its own monotonic clock. If its own time steps back, it reports by how much, and when, if it knows.** The log keeps where its last eight leaders ended.
A leader refuses the last of those ends that the cluster's time has fallen behind with the witness's, from the step's far side (`protocol/step_witness.h`, `node/log/unlogged_steps.h`).

| Witness | How it tells | The step's date |
| --- | --- | --- |
| A host | To each leader that it reaches | To within 10 s |
| A running node | In its answers to readings | To within a round |
| A node's machine that was not rebooted | Its next process, from `clocks.heard` | None, so the step counts as having come at the log's end |

| Option | Verdict |
| --- | --- |
| Drop the 2 s limit on a running node's memory of the step | It cannot tell a log that had no leader from one that was made after the step, whose sound times it would refuse |
| Move the new leader's reading back | That refuses the whole outage too, and a witness that is heard later finds that reading gone |
| Add the stretch to `mistimed` | Clocks that go back a day by mistake would cost that day for good |
| Believe a host's step alone | One host that is mended during an outage would cost sound times |
| Save the node's clocks with each label | Their offset changes only with a step, so the file is written only then, or for a new process of any node |
| **A stretch in the reading, which the judge weighs like any other** | Built. It is lifted if the step proves wrong |

A wrong guess: that the reader's "refuse from the earliest" would do. A witness with no date then overrides one that knows the step came long after the log's end. A date now counts first.

The price: where only a machine without a running node saw the step, the log's last 2 s and the step's length are refused, even if the step came much later.

`UnloggedStep.*` has each witness, late ones, and three histories that must cost no time. It replaces the known-issue test, whose history is its first.
