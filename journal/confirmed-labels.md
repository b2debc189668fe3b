# A label counts once it is confirmed

## The problem

[Clocks as evidence](clock-readings.md) trusted a label unless its leader lived to refute it, up to a second later. Seed 8934 and two unit tests killed it first, and a time gave later writes.
And since a leader knew only of its last round, each pause cost a second of right times.

## Options

| Option | Verdict |
| --- | --- |
| Refuse from the lost leader's last round | Each failover and power cut would cost its last second, which is the one that users want |
| **The copy's answer has its clock, and the commit waits if that does not fit** | Built. It had been rejected since it says nothing of the writes in flight. But it shrinks the doubt from a second to those |
| The successor refuses from such a write's label to its arrival, if that was late | Built in `c53d0efe`, and [taken out](#what-judging-the-writes-in-flight-cost) |
| Map those times to the arrival | The old leader may have served one, which would then name another position |
| Let the host's clock lift that refusal | Its time service may have mended it meanwhile, and does so soonest after a pause |
| Ask another node before each label | It would leave no wrong label and need no refusal. It adds a round trip between nodes to every write. Not built |
| Store nothing unconfirmed: a copy stores a prompt record at once and a late one on the leader's word, and the leader stores after a copy's receipt | It would close [what is left](bugs/paused-machine-mislabels-history.md#what-is-left). By reasoning it adds no latency while records are prompt, but a message for each frame, and a round trip under load. [Half is built](#a-copy-holds-a-late-record) |

A copy whose wall clock is wrong costs one round, and is then expected to be that wrong. The last answer that fitted also dates a pause, so a leader that labelled nothing since refuses nothing.
That takes a copy which was not paused with it. Otherwise the refusal reaches back to the last round, as before.

## What judging the writes in flight cost

A record that was slow and one that was labelled early arrive alike. So if a leader was lost while a write was held up, the times of that delay were refused for good, though no clock was wrong, and `-15m` did not count back across them.
Allowing 3 ms and a round trip, 8 of 150 seeds, with 3,799 faults, refused a stretch of 17 ms to 1.4 s. Allowing twice the usual delay cannot help a partition or a stall, and the simulator needed a new excuse.
It also left the blackout open. An ordinary failover must refuse no time, so the rule and the excuse went.

## A copy holds a late record

This is the copy's half of "store nothing unconfirmed". A failover now loses a write that a waking leader labelled too early, and its host sends it again.

| What counts as late | Verdict |
| --- | --- |
| Over 3 ms | Each frame on a slow link would take two round trips within the same window, which halves the throughput |
| **Later than the last confirmed answer, by its round trip and 3 ms** | Built. A steady delay or a wrong clock costs one round trip in each epoch. A pause of under twice the last write's latency passes |

A prompt frame costs one reading of the clock and three fields, and no message. The throughput is reasoned, not measured. The leader's half is not built: [it costs each write a wait](bugs/paused-machine-mislabels-history.md#what-is-left).

## Small errors of most nodes

| Option | Verdict |
| --- | --- |
| Lower the judge's resolutions | Stored readings have half a second of noise in the store's lead, and would refuse right times |
| Narrow the store's clock from the answers that come anyway | A quiet group has few |
| Go by the hosts' frames alone | A distant host looks slow. With a store that is as slow, one wrong clock would refuse all times |
| **Bound the host by its answers too, and search for the turn of the store's second only if the hosts prove a lead** | Built. The result is noted as a dispute, so neither the judge nor a stored struct changed |

A search takes at most 3 s. Hosts that stay wrong cost one in 10 minutes.

## Wrong guesses

- That the weakened test of a leap hid nothing. Looking before the third node starts showed that a leap of 10 s does take the log along, if no store answers. Its times are refused.
- That the code would shrink. The hosts' alarm and the watch for leaps stay, since they keep a wrong label from being given at all, and so from costing times.

## Size and cost

The family had 821 lines, and has 991. A write's frame and a copy's answer each gain one field. Each frame costs two readings of the wall clock on a copy, and each answer one on the host. None of this was timed.
