# Rare cases of placement

The full rules behind [the design page](../../docs/design/placement.md), as they stand in release 0.6.0. That page defines the words.

## Where a log goes

| Situation | Where |
| --- | --- |
| A new group | To the least loaded of twelve nodes picked at random, and to the least loaded of that one's partners |
| A node is lost, drained or slow | All its logs choose at once, and must not all pick the same node. So each draws a follower from such a sample, with odds in proportion to spare room |
| A log has been outside the copysets for 30 s, and there are more groups than copysets | Its follower moves to a partner of its leader, if one stays under 1.2 times the mean load. An overloaded cluster puts that off. A log that `varve group move` placed is left until its next epoch |
| Copies share a zone, and another zone is up | One moves there, within about 5 s |
| A node is 8% over the mean, in bytes journalled or in bytes led | Every few seconds, each leader compares a sample of nodes. It makes the one move of its own logs that evens them out most: a follower moves, the leader moves, or the two swap |
| A journal is over a quarter full, and for 10 s is 15 percentage points fuller than the median of the others | Its node gives a log that it leads, of about a fifth of its load, to an emptier node (`shedding.h`). Another goes for each 5 points more, or each 30 s while the journal is over 77% full. A log that is most of the load stays |
| The store is down, and a journal is over half full and 3 percentage points over the mean | Every few seconds two fifths of its load move to emptier journals, so that all fill together (`levelling.h`) |

Balancing must not undo the other rules, or go back and forth. So it does not:

- move a log whose epoch is under 15 s old;
- move a log whose rate is changing, except away from a journal that is ahead of the others;
- take a log out of the copysets, unless its node is over 1.25 times the mean;
- move a copy to a journal that is over half full, unless from one that is 8 points fuller;
- move anything to a node for 30 minutes after its journal was ahead, since a node that has given logs away looks idle.

## Copysets

One node more or less changes only a few pairs. A dead node's groups fail over to only three nodes.

The nodes of a small zone take more partners, until each other node has two.

| Nodes in three zones | Pairs | In different zones | Copysets |
| --- | --- | --- | --- |
| 6 | 15 | 12 | 9 |
| 12 | 66 | 48 | 18 |
| 120 | 7,140 | 4,800 | 180 |

`varve status` and `varve plan` give the `exposure`: of all `node_pairs`, the `exposed_pairs` that have both copies of a group, and the `most_groups_on_a_pair`.
It counts where new writes go. After a move, the unshipped ones are still on the old pair.

## A node that is slow

Each node keeps the longest delay of each part, for each of the last five seconds. `varve status --json` has them as `processor_delay_seconds`, `disk_delay_seconds` and `link_delay_seconds`, beside `slow_part`.

| Part | The delay |
| --- | --- |
| Processor | How late a timer fires |
| Disk | How long a write to the journal takes. While any node doubts its own disk, idle nodes make small writes for it to compare with |
| Link | How long pings and commits take, beyond what disks and processors explain, if most peers see it. Pings are small, so every 2 s a peer also echoes 9 KiB |

A node steps aside once all of these have held for a second:

- In three of those five seconds, one part's delay was over 40 ms.
- That is over four times what two thirds of the others reached in two such seconds. It asks up to twelve of them.
- Its own load does not explain it, since a busy group would take its trouble along. Each MB/s beyond 1.5 times the others' load excuses 5 ms.

Its followers then take over the logs that it leads, other leaders replace it, and it gets no new copies. As after any failure, two copies may then share a zone.

No log is moved to a node whose disk stalls for over 1.2 s, since the old epoch would be sealed while the new one waits.

Until it takes logs again, it keeps loading the slow disk or link, so that idleness does not pass for health. A fault that shows only under real load, such as a CPU quota, still returns with the logs. Two nodes never judge each other. `python3 -m bench.grey disk|link|processor` measures all this.
