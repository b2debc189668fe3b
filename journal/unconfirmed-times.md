# A time that nothing has confirmed is not exact

This rule refused right times, and has been [replaced](evidence-against-labels.md).

## The problem

[Two](clock-readings.md) [passes](confirmed-labels.md) each left a remainder of the same shape: a label is stored, its check is on the way, and the leader is lost. Each made the check quicker, and a test then killed the leader sooner.
Both had only two answers for a time, served or refused. A lost check looks the same with right clocks, where nothing may be refused, so it had to be served.

## The rule

A label that no independent clock has borne out stands for the stretch from the last confirmed moment to the next. A time inside it is served with a warning. The doubt is in the log before the label, or follows from the disks,
so nobody has to survive to report it.

| Option | Verdict |
| --- | --- |
| Refuse those times | Built before, and [taken out](confirmed-labels.md#what-judging-the-writes-in-flight-cost): ordinary failovers lost right times |
| The leader stores only after a copy's receipt, and writes wait for the store's clock | Each write waits for one more message, and an outage of the store stops writes |
| The successor labels the leader's lone records anew | They were acknowledged if the other copy has gone back to a snapshot, and the new label is then too late. Their hashes would change too |
| The host reports its clock's corrections | Says nothing if the host loses power too |
| Warn for all that a successor finds uncommitted | A copy learns of a commit only with the next frame, so the times of every power cut would have a warning |
| **Warn for what no copy stored, and for what the hosts object to until the store speaks** | Built |

## What precision a time has

A write is sent at S, labelled L and acknowledged at A. No time is wrong about it if S <= L <= A. Each bound below has 3 ms more.

| Case | Bound |
| --- | --- |
| Nodes are fast by E | L is late by E, and it was given before A. If E is under A - S, then L is past A by less than the write was in flight. A larger E is proved by the host's next frame, and the stretch reaches back to the last fit |
| The leader was paused for P, and committed the write | The copy's clock was not past the leader's when the answer came. So P is under that answer's way, which is part of A - S |
| It was lost, and a copy had stored the write | P is under the copy's allowance. That was twice the latency of the write before, which says nothing of this one, so it is now at most 100 ms. The successor starts at O <= A. If O - L is 200 ms or more, A - S is at least 100 ms. Otherwise L to O has a warning |
| It was lost, and no copy had | S is between L and O, which has a warning |

## Wrong guesses

- That a host's bound from its last answer clears a new leader. That answer was the old leader's, and an idle log's has an old label. So until a clock has once been borne out, a late frame objects though it proves nothing.
  The next frame usually ends that. Hosts that are over 3 ms away cost one search of the store's clock for each start of a node.
- That a record on two disks was seen by two clocks. A successor that fails has copied the tail by then. A seal now says whether the copy has such a try.
- That the stretch may begin at the last record before a new leader. A log often moves just after a restart, so one wrong host put a warning on the whole outage. It now reaches back only as far as a fast clock could have erred.

## Cost

Right times get a warning for good in three cases: the outage after a write that reached only the leader, under 200 ms of a quick move or failover under load, and the term of a leader that is lost or gives way while most hosts' clocks are wrong and the store has not spoken.
No time is refused that was served before.

A frame costs two more comparisons, and a median only when a host's bounds move by 1 ms. A copy whose records and answers together take over 100 ms now holds each frame for a round trip. None of this was timed.
