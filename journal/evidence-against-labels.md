# A label stands until a clock speaks against it

## The problem

[Unconfirmed times](unconfirmed-times.md) began as a warning, and became a refusal. With right clocks that cost, for good:

| When | Refused | Why |
| --- | --- | --- |
| A leader's death | About 0.15 s | A write was in flight, and the next leader started within 200 ms of its label |
| A planned move | Up to 80 ms, in nine of ten | The same, though the old leader was running |
| No fault, on a loaded machine | 83 ms and 134 ms | By reading, a move for balance, or a new leader's late frames before another move |
| A kill among 12 virtual machines | 75 s of an idle group | Probably its hosts' skew, on which the store had not spoken |
| Every copy restarts, with four nodes or more | 2 s and the outage | Nobody could say that they had not been paused together |
| No fault, among those 12 machines | 0.05 s to 225 s, in 52 of 204 groups | Their clocks were within about 10 ms, and round trips took 2 to 100 ms. A quick answer showed a skew that slow ones had hidden, and that passed for a step |

## Each path, and whether slowness alone reaches it

| Path | Before | Now |
| --- | --- | --- |
| A write that only the leader stored | Always refused | It is in the log only if that leader answered the seal, so its clock is there to be read. Refused if that is wrong |
| A write that a copy stored, under 200 ms before the next leader | Always refused | A running leader's clock is read. Otherwise the successor waits for twice what the record seemed late by, which has usually passed |
| Copies that may have been paused together | Refused if no copy ran, or if most nodes did not answer in time | Refused if a copy's clock is wrong, or a round without a majority has a clock that differs |
| A new leader's late frames | Objected until a quick frame came, and for good if the log moved first | The leader sends its time, and the host's next frame has the other bound. Only a proven lead objects |
| The nodes' rounds | A slow answer proves nothing, but sharper ones moved the time by skew | Skew is taken off before clocks are compared |
| The store's date | Only answers of under 1 s count | The same. By reading, a false step between two leaders needs dates that are over 1.3 s apart and hosts that are 2 s late for seconds. It was left |

## Options

| Option | Verdict |
| --- | --- |
| Ask the old copies for their clocks in a request of its own | Built first. It added a round trip to each move, and a silent node left no evidence. The seal's answer has it now |
| Wait until 200 ms after the last label | It would slow every failover to that |
| Give the times of a lone write to the state before it | Wrong if that write was acknowledged and the other copy's disk is old, which loses a saved write |
| Delete the objection to late frames | Nodes that restart 40 ms fast and take one write would mislabel it (`StoreClock.ThatHadNoSayOnASpellLeavesItsTimesRefused`) |
| Raise the 3 ms to 25 ms everywhere | A pause of 10 ms would pass, though the monotonic clocks prove it |
| Widen the tolerance by the scatter that is seen | A pause looks like scatter, and a first sharp answer like an event |
| **Take each clock's standing skew off, and count changes in full** | Built. A step shows in a node's wall clock against its own monotonic one, and a pause in the bounds of all round trips together. Neither needs agreeing wall clocks |

## Wrong guesses

- That a starting node may take the middle of what the round trips prove. One slow answer beside many wrong clocks then set its time 20 ms off, and the others passed for skew. It takes the nearest time that most allow, as a round does.
- That each clock can be judged alone. In seed 9200096 a leader was 17 ms behind. Two clocks proved that, two that had been unheard for long passed for skew, and the tie was a dispute. A change that one clock proves now counts for the others that show it.

## What it costs

- An error of under 25 ms that nobody sees arise is no longer refused: a node that starts with it beside one other, or all nodes against the hosts and the store. That is what ordinary skew looks like.
- A paused machine that loses power within 2 s, and boots with a mended clock, leaves no evidence. [That was refused before](bugs/paused-machine-mislabels-history.md#evidence-instead-of-silence), together with every such power cut.
- A host whose first frame is late waits one more round trip. A moment that is read or shipped costs one small request to another node.

## Tests

`RightClocks.*` strike a busy log with 3 to 5 nodes, on a quick and a slow network, with and without slewing clocks. `StoreClock.IsNotNeededForFramesThatAreOnlyLate` and `StoreClock.AndAHostsThatShareAnOrdinarySkewRefuseNothing` have the hosts' part.
`tests/system/test_failovers_and_times.py` kills and moves a leader on the real programs.
