# A node that is slow, and still answers

## The problem

A model tester made one of twelve disks stall for 100 ms at a time. The estate's p99 went from 3 to 99 ms, nothing was reported, and no log moved: a leader replaced a copy only
at 200 ms. A link of 8 Mbit/s gave 710 ms. A sixth of the groups have a copy on any one node, so one such node sets everybody's p99.

[The design](../docs/design/grey-failures.md) has the rules.

## Options

Only the last was built.

| Option | |
| --- | --- |
| Lower the 200 ms | That limit already once made 190 moves in 20 s in a cluster that was only busy. A log sees two nodes, so it cannot know whether a third is better |
| A keeper collects all nodes' figures, and drains the worst in etcd | One more thing that fails over, and the keeper may be the slow node. It would give an exact cap, where ours is by samples |
| Every node judges its peers | Each needs all the figures, they disagree at the edge, and so logs would go back and forth between their verdicts |
| Means, or a percentile of writes | A stall in a closed loop is one write among thousands, so both hide it. The worst of each second does not depend on the rate |
| The node judges itself against a sample, and says so in its pings | One verdict, no new state in etcd, and it works as a lossy link already did. A node too slow to say so is found down anyway |

## What it gains

`bench.grey` with 12 nodes in three racks, 200 groups and 5 to 8 MB/s of skewed writes. One run each, beside builds, at a load of 40 to 60 on 32 cores. So the usual p99 was 9 to 19 ms, and single seconds are noisy.
No restore was wrong.

| One node's | p99 in each second from the fault, ms | Nodes that stepped aside | Epoch changes |
| --- | --- | --- | --- |
| Disk, before this change | 158 144 163 136 130 110 123 116 154 130 106 128 | 0 | 14 |
| Disk | 117 108 112 32 14 13 11 8 10 13 84 11 | 1 | 37 |
| Processor | 83 80 87 79 25 52 18 23 19 49 38 37 | 1 | 48 |
| Link | 1549 1416 736 553 998 251 14 133 51 144 33 26 | 1 | 49 |
| All twelve processors | 221 219 192 223 204 190 298 253 197 288 391 289 | 0 | 11 |

Some 33 logs had to leave. The 11 to 14 changes of the runs in which none did are probably the balancer's, since the load had just begun.
The link missed the target of 5 s by one: the verdict, and each seal, queue on that same link.

## What failed

- **All processors stalled, and one node blamed its disk.** Its writes happened to fall in step with its own stalls, so each took 100 ms, and the others' did not. Both the unit test and the simulator found it, at seed 119.
  A disk's delay now counts only beyond twice the processor's, as a link's does beyond both ends' disks and processors.
- **Our first guess at that** was that a timer with a fixed period fell in step with the stalls. It does, and understates them, so its period is now random. But that was not the cause.
- **Idle nodes have quick disks**, because they write nothing. On storage that all share, the two busy nodes would have been drained. So a node in doubt asks the others to write marks. This was seen by reading, before any run.
- **A node that has been drained looks well.** So it keeps trying its disk and its link. Nothing like that is done for a processor: burning it would starve whatever else is on the machine. The growing wait covers that.

## Size and cost

About 330 lines. A node wakes 24 more times a second, and a ping is some 20 bytes longer. A well node asks nobody anything.

The 200 ms of each log stay. They are all that there is for a slow path between just two nodes.
