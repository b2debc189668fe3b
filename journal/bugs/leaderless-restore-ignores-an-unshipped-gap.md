# Without a leader, a moment in an unshipped gap restored

Found by a model that reviewed the code, and then showed it on the real programs.

## How it showed

A gap was found around a shipped bookmark while the store was down. The group's nodes then stopped, and through another node the bookmark restored with exit 0.

## The cause

Only the leader and the journals knew of the gap.

## The fix

| Option | Verdict |
| --- | --- |
| Refuse shipped moments whenever there is no leader | Takes away restores that are right, just when they are wanted |
| Commit a gap only after etcd has it | A host with a gap to report would wait for etcd, which writes otherwise never do |
| The leader notes its state in etcd within 50 ms of a gap, and a reader without a leader asks any node for that | Built |

The note is the whole state, so it is judged as a leader's answer is, and covers steps of the clock too.

That left a reader blind if etcd was down too. Asking the copies' memories covered the loss of one of them. With both gone, a third node that had been running all along still knew nothing.

| Option | Verdict |
| --- | --- |
| Replay the journals without a leader | Useless: a node serves nothing until it has reached etcd, so one that has restarted has had etcd's note within reach |
| Every node mirrors the notes in etcd | Misses a gap that is found while etcd is down, and sends each node an event for each restore |
| Refuse, without a leader, what a finding could still reach | That is the last minute before the outage, and all that follows a stopped splitter: the moments that are wanted. They have every saved write, and were served a second earlier |
| The leader tells every node | Built (`refusals.h`) |

It tells them within 50 ms, and again every 5 s until the gap has shipped. A node that starts reads etcd's notes. A reader without a leader asks every node that it knows of, since any one may have been cut off.
The first version asked one, and a test with a partition showed that it could pick just that node. A node also used to give etcd only 200 ms once any copy had answered, though that copy might be stale. etcd now gets half of the reader's patience.

## What no reader can know

Suppose that the store was down from the finding on, that etcd is down now, and that no node which answers has heard from the leader or from etcd since. Then all that the reader can reach is, byte for byte, as it would be had
no gap been found. So it is for a reader with only the recovery kit. A rule that refused then would refuse every recent moment in every such outage. The moment is served, with every saved write in it, and a command
that no leader has answered says in its warnings that a gap may be unknown.

## Tests

`Leaderless.*`. Each source of the news has a test in which it is the only one.

## Cost

One write to etcd for each change of the gaps, in a new field of `served/ID`. One message to each node then, and every 5 s while the store is down. Each node keeps one state for each group that has had a gap.
Without a leader, a look for gaps may wait 1.5 s for etcd or for a silent node.

## With one note

Leaders no longer tell every node: see [etcd's note](../etcds-note.md). A reader without a leader has the note and any running copy. With neither it gets the moment with the warning, so through the cluster such a moment is never called exact.

It is a limit for a reader with only the recovery kit. The bucket is byte for byte what it would be had no gap been found, and a gap can be found at any later time for a moment at which a splitter was stopped.
The moment has every saved write, and lacks only what another program wrote.

## A second model's reading

The limit is accepted for a reader who reaches nothing that has heard of the gap, or could have: the bucket is then a lawful one.

It is not accepted for a reader who reaches a third node that ran all along. Release 0.3.0 refused that moment, with three tests, so a design can tell. Dropping that is a trade of safety for less code, which no invariant asks for. The row stays open.
`Leaderless.AReaderWarnsIfAllThatCouldKnowOfAGapAreDown` now expects the warning there, and no test is expected to fail.

## Telling every node again

| Option | Verdict |
| --- | --- |
| Show that such a moment's bytes are never wrong | False. It lacks another program's write, or saved writes that [a splitter reports late](node-reverted-with-its-memory-cuts-the-log-short.md) |
| Every node mirrors etcd's notes | Five events a second from each node to each node, and it misses a gap that is found while etcd is down |
| **A leader tells every node what its note would refuse** | Built (`unshipped_gaps.h`) |

The timing is that of 0.3.0: within 50 ms, again every 5 s until the gap has shipped, and a node that starts reads the notes. The message is the note's few gaps, and no longer the whole state.
The three tests are back as they were, and the warning is again expected only if the third node was cut off. What is left is the limit above.
