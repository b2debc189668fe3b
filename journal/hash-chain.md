# Telling two logs apart

## The problem

A stream has one writer, so a position in it was taken to have one content on every node. A leader whose machine goes back to a snapshot with its memory breaks that: it
numbers new records with positions that it has used. Model testers showed lost writes and wrong restores under QEMU. Three rounds of fixes each added a clue: a live end was compared
with etcd's positions, a resend's time with the copy's own, and a leader that was found out was barred from its spans. [Four cases were left](bugs/node-reverted-with-its-memory-cuts-the-log-short.md), and the simulator could draw none.

## The rule

Each record has a hash of itself and of the hash before it. Wherever one party takes another's word for a position, it now takes a position and a hash.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which hash does a record hold? | Its parent's, or its own | Its own. Then a record, a state and an answer are compared as they are, and 0 means "from an earlier release" everywhere |
| Which function? | SHA-256, or XXH3-64 over 72 bytes | XXH3. The fault is an accident, and payloads have no more than that. It covers the expanded payload's checksum, so it outlasts compression |
| Two copies differ. Which is right? | The longer; the one that etcd's note names; the follower's | The note's, and then the follower's. Only a leader makes records, and none is committed until the follower has it. "The longest chain" was the plan, and is a planted bug in the model: a leader that has gone back soon has the longer log |
| How many copies does a failover hear? | The first live one; all; all that are up, for 200 ms | The last. A node that is known to be down costs no wait, so the usual failover is no slower. A leader that changes its own epoch now asks its followers too, which costs a round trip |
| How is a closed span kept from a holder with other records? | Bar it at the seal; check links while reading; let later records vouch through their `uncommitted` counts; require the span's last record | The last. A node can go back after the seal. Both logs link soundly from their common parent. Vouching reads up to 2 MiB ahead for each fetch, and fails beside a damaged record. The price is one more small read for each fetch of a closed span, and that a holder with only part of a span gives none of it |
| What do splitters remember? | A hash, or nothing new | Nothing new. A splitter names a write by its session and number, which no node can fill with other content. That did not cover [a *host* that goes back with its memory](#a-host-that-goes-back-with-its-memory) |

## Wrong guesses

- We thought that a live copy need only be compared with other live ones. A test with a restarted follower and a leader with 40 records of its own lost 20 saved writes. The leader's tail is now compared with the follower's journal.
- We thought that a leader which is short of the note could keep its records, with a gap from their end. Its own tick was later than the lost writes, so the gap began too late. A copy that is known to have gone back, and is short of the note, now counts as wiped.
- We thought that the simulator could not do this, since no process can be copied.

## Snapshots in the simulator

| Option | Verdict |
| --- | --- |
| Move all else forward by hand | The unit tests do. It covers only the log, and only what the test's author thought of |
| `fork()` at the snapshot | Copies the whole world, and the rest of the world must not go back |
| An arena for each process, copied as bytes | Pipes, timers and shared buffers point across processes |
| **Run the seed twice** | Built. The first run stops for good at the snapshot. Its node later joins the second run's network, etcd and store |

The double has the real memory of the whole node: its shipper, caches and object ids too. Both runs must agree, which a random draw at the snapshot checks, so the simulator now supplies the cipher's nonces.
A quarter of the seeds draw it, and take up to a third longer. Of the first 120 seeds, four failed, all by refusing times: the double's steady clock was behind, as a paused machine's is. Only seeds with wild clocks now leave it so.
One seed of the next 200 took its snapshot of a process whose journal had failed, and nobody restarted that double. No snapshot is now taken then.
The fault comes after the others, since a copy that goes back while the rest are silent is what the fix leaves.

`models/snapshots.pml` has the rules and nine planted bugs. It is a model of its own because `failover.pml` gives each epoch one log.

## Size and cost

See [etcd's note](etcds-note.md) for the size of both. A record is 9 bytes longer in a journal and 8 in a frame. A leader and each follower hash 72 bytes for it. It was not timed.

## Planted bugs

Of the ten that were added or changed, one did not compile, and one was caught by no test of going back: `stop-at-the-first-live-copy`. In each of those tests the sound copy took over, so its answer came first anyway.
`GoneBack.ALeaderThatMovesItsLogHearsTheFollowerThatItLeaves` has the other order.

## A host that goes back with its memory

A splitter is at write 100 in the snapshot, and the log reaches 120. Taken back, it sends new writes 101 to 140 before it hears an answer. The leader dropped 20 as resends, acknowledged them, and appended the rest.
History then had a disk that never was. Writing the test showed a second hole. With fewer new writes the splitter did notice, but it only attached again, and nothing objected unless the log had heard of a later note.

**A write number counts only with a hash of the volume's records up to it.** It is compared wherever one party takes a number from the other: when the leader appends, when the splitter is acknowledged, and when it attaches again.

| Option | Verdict |
| --- | --- |
| Send nothing new on a channel until its first answer | A round trip more in each failover, and not enough: the splitter has already "sent" its new writes into the snapshot's dead connection |
| Let the splitter keep the log's hash | It learns that only from answers, so it cannot tell whose the records in flight were |
| Compare each resend with the journal | Reads on the write path, and the record may be shipped |
| Ask the hypervisor for a generation id | One more clue, and not every machine has one |
| **A chain for each volume, in its state** | Built. It outlasts failovers as any state does |

A record on its way to the leader had 8 unused bytes for the log's hash, and the chain travels in those. An answer is 8 bytes longer, and a journal's records are as before. The splitter hashes 48 bytes for each record, as does the leader's check and each `apply()`.
No payload is read again, and nothing waits. It was not timed.

At first such a splitter copied its volume again inside a gap. But a running clone looks the same, and no disk may become `latest` on a guess. Its volume now fails, and it forgets its lineage, so that a restart does not pass for one after a crash.
Our first check also refused sound hosts, in 5 of 150 seeds: their logs had lost writes, and so ended before any record that the splitter remembered. A shorter log is no other log.

Tests: `GoneBack.AHostThatUsesItsNumbersAgainIsNeitherAcknowledgedNorAppended` and `ReusedNumbers.HistoryNeverMixesTheTwoLivesOfAHost`. Each of the three comparisons is a planted bug that one of them catches.
They move the log forward, since the simulator takes only nodes back with their memory.
