# In an outage of the store, all journals fill together

## The problem

In an outage of 116 s, a model tester saw hosts wait for 84 s behind one full journal, while another was at 69%.

We expected that the balancer was too slow, or would not move followers. In fact it did nothing at all: it gives logs only to nodes that can ship, and in an outage none can. Our first try had the same fault, and made no move.

## The rule

While a leader cannot reach the store, it moves copies off journals that are over half full and 3 points over the mean, to ones that are 6 points emptier (`levelling.h`). It moves two fifths of their load in each round.

| Option | |
| --- | --- |
| Let balancing run in an outage | It evens out rates, so one group that is busier than a node's share still fills its two journals first |
| Level journals in bursts too | A leader that moves loses its caches and its uploads under way, just when the uplink is the limit. In an outage it has no uploads to lose |
| Move the backlog | It would double the writes to journals that are filling |

## Figures

In the simulated world: 8 nodes, and 24 groups of which the busiest writes a quarter of all.

| When the first journal is 92% full | After | The emptiest |
| --- | --- | --- |
| Before, one seed | 81 s | 34% |
| Now, three seeds | 126 to 129 s | 86 to 88% |

Each group moved about four times. Its backlog then lies on several pairs of nodes, which are copysets where there was a choice.

## What is left

Busy hosts are still slowed from 60% of a journal, by design. The forecast in `status` goes by a group's present journals, so it is too early.
