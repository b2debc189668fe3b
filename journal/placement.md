# Placing logs by load

## The problem

A tenth of the disks take over half the writes, so counting groups leaves some nodes with several times the mean. A
central planner would have to hear from every node, and be elected.

## What we built

Each leader samples twelve nodes and makes one move among its own logs. Two things keep leaders from piling onto the same
idle node: random pauses, and load figures that change at once. A copy does not average what it receives; it adds up the
rates that leaders state in their appends, and a new leader inherits the old one's rate. With a 10 s average on the
receiver, a node would look idle for 10 s after taking a group (reasoned, not tried).

## One measure or two

The test is in the simulator: 24 groups, four of them five times as busy as the rest, all begun on two of six nodes.

| Load of a node | Busiest journal over the mean, after 190 s |
| --- | --- |
| One number: bytes journalled plus bytes led | 1.50 |
| Two numbers, each against its own mean | under 1.25, and no move in the last 40 s |

With one number, a node that follows a lot and leads nothing looks the same as one that does half as much of each, and
its disk and network are not. A move must now relieve one measure, and lower the sum of the squares of both.

## Flapping

The first five-minute benchmark (three nodes, six uneven groups) showed one group moving back and forth seven times, and
six moves in the 25 s after the load had stopped. Any gain above zero was enough, and a move that helps one measure and
hurts the other nets to about zero, so noise chose its sign. When load stops, the averages fade at different speeds.

Now each move pays a toll of 12% of the mean, and a log moves only while its 2 s and 10 s rates agree. A first test, with
4% noise on ideal rates, passed with or without the fix, so it was dropped. A test with bursty writers on simulated nodes
fails without the fix and passes with it.

## On separate machines

With twelve nodes and 204 groups the busiest node carried 1.07 times the mean, after 14 to 16 moves, in each of two runs. In the first,
one node was slow for 14 s and kept its groups, which put the p99 of most host machines above a second; that led to the rule for
sluggish copies in [log-recovery.md](log-recovery.md).

## When a node is lost

Just after a kill in a burst, the busiest of the eleven carried 1.28 times the mean. Each leader replaced the lost follower of
all its logs in one moment, from the same answers, so they all went to one node. New epochs may not move for 15 s, so that stayed.

| How a replacement is chosen | Busiest over the mean, 3 s after a kill; 20 seeds of 8 simulated nodes and 128 groups |
| --- | --- |
| The least loaded | 1.04 to 1.37; over 1.25 in three |
| **At random, with odds in proportion to the room below the level that all would share** | 1.01 to 1.12 |

On the estate the second gave 1.08. Reserving load at the chosen node was only reasoned about: it adds a round trip to a
failover, and choices that are already under way would not see it. New groups still go to the least loaded, as they come one by one.

## A move that meets a release

On saturated nodes, 2 of 16 moves failed with "the placement changed meanwhile". The new leader had read the placement and sealed the
epoch, and the old leader's release then landed first. Nobody repeated the move, so writes waited until the old leader
opened another epoch: 273 ms in the simulator, against a goal of 100. `bench.moves` never showed it, since the command retries.
A move now starts over once, at once. Merging the release into the prepared placement would save a round, but would need an
argument of its own for safety, and starting over needs none.

## Two moves that cost more than they had to

Each showed when other changes sent a unit test's one seed another way.

| What happened | Now |
| --- | --- |
| The first leader to see an overloaded node moved a log out of the copysets, since none of its own could move within them | It waits 12 s before such a move. In that seed two other leaders then moved a log each within the copysets: the same load of 1.19, on 18 pairs and not 19 |
| A write waited 12.9 ms for a move, of which 5 were the host's pause before it looked for the new leader | The 5 ms now count from the start of the last attempt. That test's limit of 10 ms holds in its three seeds |

Neither was measured on more seeds, or on real machines.
