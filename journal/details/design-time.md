# Rare cases of time

The full rules behind [the design page](../../docs/design/time.md), as they stand in release 0.6.0. That page defines the words.

## Labelling

| Situation | What the node does |
| --- | --- |
| It has just started | Reads every clock, and labels nothing until most agree. After 3 s for each node, or a minute in all, it goes by those that answer |
| It is running | Reads every clock each second, or in a cluster of over 12 nodes about 12 clocks a second |
| Most clocks have drifted by up to 25 ms | Follows them, backward by 2 ms a round. That is no step, and no log notes it |
| An answer is slow | Takes that clock to differ only by what the round trip cannot explain. In a dispute, an answer that fits both sides counts as silence. If its own clock loses a tie, that is a dispute, however slow the answer was. If it moves to its own clock, an answer on that side differs only if it rules the new time out |
| Most answers rule the median out, as when it is a slow one beside many wrong clocks | Takes the nearest time that most allow |
| Some nodes are silent | They count for its present time, so only most of all nodes can move it |
| The two middle clocks of those that answer differ, and the silent ones do not make a majority with it, or its machine may have been paused | That is a *dispute*. The store's clock decides it, if it can and the hosts' does not object. Otherwise it keeps its time |
| A host's clock has gained over 3 ms on it | Its machine may have been paused. It labels nothing until it has read the other nodes |
| Its process has not run for 750 ms | Its clocks may have leapt. The same |

Each frame from a host carries the host's wall clock. A slow frame only makes that clock look slow, while a pause of the node makes it look fast. So a node that wakes from a pause finds out
before it labels a write that was sent meanwhile. But a host may have been paused with it, so a host's clock never moves a label, and never clears one. A host whose clock has stepped costs one round trip between nodes, at most once in 10 s.

A late frame looks the same as nodes that are fast. So if a host's first frames to a leader are over 3 ms late, the leader answers with its time, and labels them when the next frame has said when that answer came.

If the cluster's time goes back, labels advance by only a nanosecond each, until the clocks have caught up. Tokens are deleted only while most nodes agree on the time.

## Confirming

Each copy's answer carries its wall clock, which must lie between the label and the leader's time when the answer comes. If it does not, the leader commits nothing until it has read the other nodes.
It then commits the record together with the reading that refuses the wrong times. So no verdict depends on the leader's staying alive.

Copies that are paused together confirm each other. So before a moment is served or shipped, the leader also reads every node that answers, and looks at the store's last date.

A copy stores a record at once only if its label fits the copy's own clock: it may be later than the last one that the copy answered by that answer's round trip and 3 ms, but never so late that a pause of over 100 ms could pass. The copy holds a later one in memory, and answers with its clock.
It stores the record when the leader has confirmed it. A seal leaves out what is only held, and the host sends that again.

## Readings

A reading also says how far the leader has moved the cluster's time. A group with right clocks has two or three. Beyond 32, the oldest is replaced by its verdict.

A host's frames and answers bound its clock from both sides. If they prove a lead of over 25 ms, the node asks the store. For a lead of under 3 s it asks again and again until the store's second turns, which gives that clock to within a round trip.
If it shows the same lead, that is noted as a dispute, back to when either last agreed with the nodes. That takes in the terms of earlier leaders whose readings show the same lead of the hosts, or no host. With right clocks no request is made.

Two or more hosts that agree on a lead of over 500 ms, and are most of those that the leader hears, dispute its time whatever the store shows. A leader with only one host asks the other nodes about theirs. They have one time server, and nothing tells whether theirs or the nodes' is right.

Until the store has spoken, the leader tells readers so, and one that names a time waits. That takes about 3 s, or 15 s just after another search. Bookmarks, positions and `latest` do not wait.
A store that has given no date for a whole search is not waited for until it answers again. After 30 s without a verdict, the reader reports that the cluster is unavailable.

## Judging

| The readings show | Refused | Until |
| --- | --- | --- |
| A dispute that the store does not decide for the log | Its times | It ends with the leader's time unmoved, as when a third node returns or the other clock is mended |
| Both outside clocks agree, and differ from the nodes' | Those times | One of them comes over to the log's time, which has not moved |
| The nodes' clocks stepped, and the outside clocks back one side of the step | The times of the other side | The same |
| They stepped and stepped back, and the outside clocks cannot tell | The times between | |
| The leader's machine was paused, or leapt unnoticed | From its last confirmed label to the move. Nothing, if it labelled nothing meanwhile | |
| The log is ahead of the clock | The times that the clock shows again meanwhile | The clock proves wrong, or another node disputed it for the log and the leader then moves to that node's time, or is lost before its clock has caught up |
| A [witness](../../docs/design/time.md#steps-that-no-leader-logged) saw the clocks step back after a leader's last label | That leader's times that they show again | The clock proves wrong |

A step is noticed only in the next round, so its refusal begins where it would if the clocks had stepped just after the round before. The reading of a step back has that time as its `clock`.
A reader waits for that round if the leader's own clock has stepped. After a step back the hosts are heard afresh. Without the store's date they have no vote for 10 s, since they may be about to step too.

`-15m` is refused if it would count back across a refused time.

Nodes that differ by 25 to 100 ms refuse a time only if a write lies within twice that difference of it. Otherwise every clock names the same writes.

## Steps that no leader logged

The clocks may step back while a log has no leader. So each node and host carries the times of the leaders that it has heard on its own monotonic clock, and reports if its own time steps back (`protocol/step_witness.h`).
A node keeps them in a file too, which holds until its machine reboots. The log keeps where its last eight leaders ended.

A report counts only if the cluster's time has fallen back as well, and a host's counts only for its own groups. If no witness can date the step, it is taken to have come when the last leader ended.

## Unconfirmed times

Each copy's answer to a seal has its clock, and the last pause that it has found (`node/log/lost_labels.cc`). For a node that has restarted, its wall clock counts.

| What speaks against the labels | From | The refusal ends |
| --- | --- | --- |
| The hosts' clocks prove a lead, and the store has not spoken | When an outside clock last fitted. That is logged before the write is labelled | When the hosts fit or the store speaks. If the leader changes or its time is moved first, the stretch ends there, and stays |
| The store's clock has gained over 2 s, and most nodes have not been read since | The last round that most nodes bore out | With the next such round, or if the store's clock comes back. Otherwise as above |
| The last leader's clock is wrong, and it left a write in flight. If it has restarted, only a write that no other copy stored counts | The first such label, until the next leader's start | Never |
| A copy's clock is wrong, and the log's copies are no more than half of the nodes, so they may have been paused together. If one still runs, only that one counts | Its last round that most nodes bore out. If it has restarted, 2 s before the log's end, or up to 11 s in a large cluster, or as the leader has logged. Until the next leader's start | Never |

A write that a copy stored may be labelled early by as much as its record seemed late there, up to 100 ms. If its leader is gone, the next one waits until the write has been in flight for as long again.

Beyond 100 stretches, the two oldest become one.
