# Clocks as evidence

## The problem

At 6edc5e47 a leader inferred what the clocks had done, and wrote its verdict into the log for good. It knew steps, standstills, leaps, disputes, setbacks, upsets and odds. Each tester's case had added one, the code had
trebled to 695 lines, and eight rows were still open. They were of two kinds. A paused leader labelled writes too early before it found out. Or a verdict that was reasonable when it was made cost right times for ever.

## Finding a pause before it mislabels

A machine whose clocks all stood still cannot know it. Someone must tell it.

| Option | Verdict |
| --- | --- |
| Compare monotonic clocks each second, as before | Up to a second of writes is mislabelled first, and nothing says so if the leader then dies |
| The follower's answer carries its wall clock, and the commit waits if that is ahead | Designed first, and its fields were added and taken out again. The record is labelled by then. If the leader dies, its successor sees a record that arrived late, which a slow network gives too. So either each failover under load costs times, or short pauses go unseen |
| The same, and map a time to the record's arrival | Right in both cases, but a time that was served before the failover could name another position after it |
| Label by an interval of all clocks in the commit | The interval includes a sync and two messages, so under load it is always over 3 ms wide |
| **The host's frame carries its wall clock** | Built. A label is too early exactly if it is before the write was sent, and the frame says when that was. Delay only makes a host look slow, so load raises no alarm. The leader finds out before it labels, so nothing has to be handed to a successor |

A host's clock is not trusted. A gain only makes the node read the other nodes before it labels again.

## What is kept

| Option | Verdict |
| --- | --- |
| A reading each second | 31 million a year for each group, and a second index in the store |
| **A reading when something changes, in `GroupState`** | Built. It travels with snapshots and catalogues, so the store alone judges alike. 3,000 simulated days, each with a failover and a dispute, leave under 200 bytes |

Beyond 32 readings that all matter, the oldest is replaced by its verdict. That and the verdicts of earlier releases are the only refusals that no later reading can lift.
A refusal of labels that really were wrong stays too. Mapping such times by the measured error was considered. Every list of points, gaps and bookmarks is in labels, so each would need the map.

## Wrong guesses

- That a node's own wall clock shows whether the cluster's clocks stepped. A paused machine whose wall clock is mended before it notices looks the same, and 5 of 400 seeds refused right times. The sign is now another node's monotonic clock.
- That a pause which every host's frame would have shown needs no refusal, and that the hosts may decide a dispute. A model tester put a node and a splitter on one machine. Paused for 0.3 s, the two hid the pause, 4 times of 4. Off by 1.5 s, they outvoted a right leader. Both clues were deleted: a host's clock can now raise an alarm or object, and no more. The price is that a leader's pause costs its times and up to a second on either side, so one wrong clock can cost right times.
- That the two middle clocks of those that answer are all that matters. With five wrong clocks of twelve and two silent nodes, that was a dispute. Two others that agree now hold the time, and so does one whose monotonic clock has kept pace with ours.
- That a host which seems under 50 ms slow should be taken for right, to spare false alarms. It then hid a pause of that length. What is expected of a host now falls at the rate of drift.
- That the simulator may excuse a refusal if the log's own readings show a dispute. A second reader saw that the product then judges itself. The excuse now comes from the faults.
- That the last reading before a step speaks for all since the last step. A pause of every machine then cost all earlier times, so each reading is judged by itself.
- That every leader leaves a useful reading. One that led for 70 ms had heard no host, and hid the step between its neighbours.
- That dropping the oldest reading only needs the closed stretches kept. A property test found an open one that lost its start.

## What 10,000 seeds showed

| Seed, at `b186e667` | Cause | Now |
| --- | --- | --- |
| 6818: a time gave later writes | A leader that had been paused for 77 ms was in dispute with the only other node. The third returned on a link that lost packets. Its answer fitted both clocks, was counted for the leader, and so lifted the refusal. The correction a second later refused only that second | In a dispute, an answer that fits both sides counts as silence. If it is the only one, the dispute stands and writes go on. `Log.AnAnswerThatFitsBothSidesEndsNoDispute` |
| 7594: the same | A paused leader found out, logged that, and died. The reading had no hosts yet, so its successor dropped it, and the refusal with it. It was first taken for the open bug of a leader that dies too soon, until the readings were printed | The list of what such a reading must not have is replaced by asking the judge: it is dropped only if all that is refused stays so. `ClockReadings.APauseStaysRefusedThoughItsLeaderIsLostBeforeItHearsAHost` |
| 1149, once the first rule made disputes last | A node that sharpened its time by over 3 ms noted its former time as a rival. That refused right times for a round | A time that is held has no rival. `Log.ATimeThatIsSharpenedIsInNoDispute` |
| 7009, 9078, 8194 | The simulator's judge | [Mended](loosened-tests.md#two-judges-of-clocks) |
| 8934: a time gave later writes | A leader that was paused with its host died before its next round | [A label is confirmed before it counts](confirmed-labels.md) |

The first rule holds only once a dispute has been noted. Applied to any answer that fits any other node's clock, one clock that is 10 ms off would put a cluster with 20 ms round trips in dispute for good. That was reasoned, not run.

## Four witnesses, or all nodes

Four fixed witnesses each second saved connections, and took 45 lines. They had to be quick to find a pause, which the hosts' frames now do. So a node reads all nodes, about 12 a second. At 120 nodes it
follows a step of most clocks within 10 s, and keeps a connection to each. That was not measured at that size.

## Size and cost

| | Before | After |
| --- | --- | --- |
| `cluster_clock`, `mistiming`, `store_clock`; now `cluster_clock`, `host_clocks`, `clock_readings` | 695 lines | 796 lines |
| Stored structs, and fields of the state | 4 and 7 | 2 and 2 |

The aim was less code, and it was missed. The judge is about as long as the old rules and holds no state, but the hosts' clocks are new.

The write path gains 8 bytes in each frame, one reading of the wall clock on the host, and on the leader a map lookup and three readings of the monotonic clock for each frame. It loses the rules that ran before each record.
A new leader adds one snapshot once it has heard a host. None of this was timed.
