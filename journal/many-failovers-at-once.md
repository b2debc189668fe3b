# How long writes wait when many logs fail over

## The problem

A model tester saw writes wait 1.4 s when a node was killed, as long for a rack, and 23 s when all nodes restarted with 1,000 groups. The targets are 0.5, 1 and 5 s.

## Figures

`bench.losses`, with everything on ten cores and in memory: nodes, hosts, etcd and the store. The rest of the machine was building, at a load of 60 to 200. One run each. These runs left out the judging of restores.

| 12 nodes in three racks, before the change below | Longest wait, s |
| --- | --- |
| A node is killed, with 200 groups | 0.19 |
| A rack is | 0.73 |
| All restart | 3.5 |
| All restart, with 1,000 groups and 100 hosts | 12.4 |

The tester's 1.4 s for a node was with 500 groups, which was not run.

## The limit

That last restart took 85 s of processor time in 9 s: 48 in the nodes, 21 in etcd and 16 in the hosts. So the ten cores were the limit. About 3 s had passed before the last node listened.
The nodes' profile was flat: a sixth in libcrypto, which we take for some thousands of handshakes, and a quarter in their HTTP threads. No function of ours had much over 1%.

## What was tried

Three nodes, 300 groups and 30 hosts, which is about as many for each node. All were restarted eight times, with the four programs in turn.

| | Longest wait, s |
| --- | --- |
| As it was | 2.75, 3.39 |
| Readers of one key of etcd share a request | 3.09, 2.99 |
| A new leader's shipper waits, for at most 5 s, while other logs are in line for an epoch | 2.19, 2.11 |
| Both | 1.97, 2.18 |

The first was our guess, since half of a recovery's reads are of one key, its last leader's notes. It gained nothing, and is in the commit "Let readers of one key of etcd share a request". The second is kept, and costs up to 5 s of lag.

With 1,000 groups and both, the last epoch opened about 9 s after the kill, against 12 s with neither. **The target of 5 s is missed on ten shared cores.** Nodes with cores of their own were not tried.

## Found on the way

A leader that had just restarted opened an epoch, and its follower deposed it at once, by a ping that had been refused a moment earlier. A node that opens an epoch now counts as alive.
`StoreClock.IsHeardBeforeATimeThatTheHostsDisputeIsServed` met it by chance. A test that restarted two nodes at random moments did not, in 40 seeds, and was not kept.
