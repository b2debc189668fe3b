# Few pairs of nodes share groups

## The problem

With 200 groups on 12 nodes in three racks, 45 of the 66 pairs had both copies of some group. So nearly any two nodes in different racks that were lost together cost a gap.
[The design](../docs/design/placement.md) has the rules.

## Options

Only the last was built.

| Option | Pairs of 12 | |
| --- | --- | --- |
| Fixed couples | 6 | One node takes all that a dead one led, and a busy group cannot be balanced away from its couple's other groups one copy at a time |
| Sets of three or four nodes | 12 or 18 | A set of four has two nodes of one rack, and load leaves a set only if both copies move at once |
| A ring by racks, with chords | 18 | Simple for equal racks only, and one more node shifts every chord |
| Pairs stored in etcd | 18 | Needs a format, a writer, and care at each change of members |
| Take pairs in the order of a hash of their names, up to three for each node | 18 | Nothing is stored. Adding one node to a hundred or more ended at most 15 of 150 pairs in 20 tries |

The greedy pass can leave its last nodes short, when they are in one rack. Each two of those then split another pair.

## A failover does not keep to them

When one of three racks is lost, a node can be the only partner left to three others. It would get three nodes' loads, at a mean of one and a half.
So a failover draws from all nodes, as before, and the balancer brings a log back only where there is room. That costs a second move of the follower, which copies no backlog.

## Figures

In the simulated world, with 12 nodes in three racks, and 72 groups whose rates differ fourteenfold (`copysets_test.cc`, one seed):

| | Pairs | Busiest journal over the mean | Epochs so far |
| --- | --- | --- | --- |
| After 70 s | 18 | 1.18 | 75 |
| 40 s after a rack is killed | 11 | 1.21 | 145 |
| 100 s after it is back | 18 | 1.19 | 174 |
| 25 s later | 18 | 1.19 | 174 |

## What it costs

- The expected number of groups lost is the same. A loss is 2.5 times rarer, and as much larger.
- A dead node's logs fail over at three nodes, not eleven. With slow processors they queued there for so long that hosts asked other nodes to take over, and 114 copies were opened for 101 lost.
  A node now leaves such a complaint to a follower that it can see is busy.
- A node's partners can all be in one rack, so that rack's pause would have looked like an overload of all, and stretched every limit. It now watches five nodes, of its own rack too. That is still fewer than the eleven that it pinged before.

## Wrong guesses

- Logs at first came back after 15 s, also under overload, which added moves to a recovery that was still under way.
- A cluster with one group moved it too, which gains nothing. With no more groups than copysets, none is brought back.
