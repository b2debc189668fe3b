# The failover storm

## The problem

With 2,000 groups on 12 nodes, 15 s of too little CPU and one dead node began failovers that never ended. A model tester saw it three times, and
found 64% of the nodes' CPU in answering `HealthRequest`. `bench.storm` is that recipe. On its first run at `6edc5e47`, two minutes after the cores were back,
`status` still failed or showed no protected group. The nodes had called a live peer down over 500 times, and had logged over 9,000 tries that failed because etcd did not answer in time.

A slow node looks dead, and replacing it costs CPU. Each of these turned delay into more work:

| What fed itself | Cure |
| --- | --- |
| Every try of every group probed 12 nodes, and every call that waited pinged its callee | One question at a time for each peer, whose answer all share |
| An answer walked all of the node's groups, four times | Two counters, and sums that last 250 ms |
| Every group tried at once, and again within 250 ms | Slots, of four kinds |
| Each changed placement made every node scan all 2,000 | The mirror names the key that changed |
| Each volume, and its poll for orders, asked up to six nodes for the leader, ten times a second or more | A client's searches share their answers and one rate |
| Fixed limits called live peers dead and their copies late | The limits stretch while three peers in four are slow |
| A host that was itself short of CPU blamed its leaders, and any node then took over | A timeout that is noticed late does not count |

[The design](../docs/design/log.md#under-overload) has the rules.

## What each change gains by itself

In the simulated world, with the scenarios of `tests/unit/log/storm_test.cc` on six nodes. Each column but the first two has every change but one.
A dash is a figure that was not taken, and a blank one is within 3% of "All".

| | `6edc5e47` | All | No shared probes | No slots | No shared searches | No stretching |
| --- | --- | --- | --- | --- | --- | --- |
| Probes and pings when a node with 200 of 600 groups dies | 1,230 | 38 | 1,253 | 33 | | |
| Until those 200 have moved, to the next 20 ms | - | 120 ms | | 100 ms | | |
| Most changes under way, of 300, with 200 ms for each call to etcd | 242 | 80 | | 301 | | |
| Reads of etcd a second, for 150 groups that cannot recover | 3,970 | 353 | | 3,883 | | |
| Questions a second from a host whose 200 groups have no leader | 3,480 | 487 | | | 3,480 | |
| Copies opened when every round trip suddenly takes 700 ms | 515 | 0 | | | | 0, but see below |
| Copies opened for 100 lost ones, at 0.8 ms for each step of a node | 268 | 100 | 103 | | | 123 |
| Until every host has written again there | 10.9 s | 7.7 s | 9.6 s | 6.2 s | | 8.4 s |

Without stretching, every node calls every other down at 700 ms, so nothing is opened only because no second copy can be found. A node that then really
stops is never replaced, and the test fails on that.

Slots have a price: 20 ms when 200 groups move at once, and 1.5 s of 7.7 with slow processors. The simulated world charges nothing for work that is
thrown away in etcd or in TLS, which is where unbounded changes drowned the real cluster. It also charges a step the same whatever it walks, so the cheaper ping and
the cheaper following of placements do not show there. They were not measured alone. In a profile of the released nodes while splitters started, `follow_placements` itself had 3.4% of the samples,
and walking and comparing in maps 18%. Those fell to none and 6%.

With real processes, in the order in which the changes were made. All shared six cores, with two for the nodes in the shortage, and each group had two volumes.
One run each, beside builds. A lost node needs 0.17 changes for each group.

| | Slow nodes called down | Epoch changes for each group | Best `status` in 100 to 130 s |
| --- | --- | --- | --- |
| `6edc5e47` | Over 500 | 1.86, and thousands of failed tries | None protected |
| The first five cures | About 145 | 1.62 | 1,978 of 2,000 |
| And stretching | 1 | 1.64 | 742 |
| And late timeouts | About 1 | 0.23 | 1,861 |

None of these met the target. That estate used all six cores before any fault, so it never had its cores back. Its hosts also shared one session, among which
Linux divided a single process's share, which is the likely reason why `status` kept finding some of them silent.

## At the full recipe

Release builds of `6edc5e47` and `df567278`, on a machine of 32 cores that ran nothing else. Four benchmarks ran side by side, each on cores of its own: `-m bench.storm --patience 120` on ten,
the same with `--lose rack` on ten, `-m bench.failover --each 10` on eight, and an idle lab on four. The old programs ran once, and were stopped 270 s after the start.
The CPUs waited 73 s for the host in that run, and under 2 s in each new one. The old lab has three members of etcd here, and the new one five.

| | Old, a node | New, a node | Old, a rack | New, a rack |
| --- | --- | --- | --- | --- |
| All protected after, s | None after 127 | 0.9, 1.3, 4.2 | None after 107 | 8.0, 16.6, 8.2 |
| Epoch changes for each group | 2.26 | 0.17, 0.17, 0.17 | - | 0.68, 0.69, 0.69 |
| Slow nodes called down | 1,071 | 0, 0, 0 | - | 0, 0, 0 |
| Longest wait of a write, s | - | 11.1, 5.6, 7.0 | - | 15.4, 19.4, 14.1 |
| Wrong restores | - | 0, 0, 0 | - | 0, 0, 0 |
| A node before the shortage, % of a core | 31 | 26, 25, 25 | 32 | 27, 26, 26 |
| Epoch changes before the load | 0 | 5, 0, 0 | 0 | 1, 0, 0 |
| The shortage really lasted, s | 16 | 22, 22, 17 | 19 | 16, 22, 16 |

"None" is a `status` that failed or showed no protected group. The shortage outlasts its 15 s by the time that the benchmark takes to kill nodes and move threads, so some recovery falls inside it.
Earlier runs, beside builds, with half the volumes and one core in the shortage, gave 17 s for a node and 30 s for a rack: two to twenty times these. The table for six cores above shows only what each cure added.

An ordinary failover is no slower by its medians. One wait of 929 ms came near its limit of 1 s. The old run had two storms beside it that never ended, so its slightly worse figures prove no gain.

| Median and longest of ten, ms | Old | New, three runs |
| --- | --- | --- |
| A node is killed | 149, 223 | 100, 144; 123, 216; 116, 193 |
| With etcd's leader | 532, 611 | 455, 592; 479, 513; 447, 515 |
| Then etcd's leader goes silent | 464, 674 | 397, 547; 448, 929; 430, 531 |
| A node goes silent | 1,222, 1,362 | 1,157, 1,267; 1,153, 1,202; 1,141, 1,213 |
| With etcd's leader | 1,191, 1,244 | 1,154, 1,176; 1,170, 1,235; 1,180, 1,225 |

The idle lab had three nodes and 100 groups of one volume, in memory, and each run read CPU times over two spans of 30 s. A node took 5.8 to 6.1% of a core before, and 4.9 to 5.3% now. The splitter took 3.3 to 3.4%, and 3.0 to 3.2% now.

## Wrong guesses

- **That bounding the work would be enough.** It ended the collapse, since hardly a try failed any more. But the cluster then made nine times the changes that it needed, only in
  good order. A bound limits the rate of mistakes, and not their number.
- **That the rest were the nodes' own suspicions.** Stretching removed those, and the count did not move. The logs gave no reason for a change, so we sorted the changes
  by who led before and after. The new leaders were random nodes, which only a host's complaint explains. A node now logs such a complaint.
- **That each host should have a session of its own**, to get a fair share. A hundred of them then took four of the six cores, and etcd lost its leader before any fault.
- **That a simulated pause would show the host's false complaint.** There the waiting answer is always read before the timer fires. The test has to delay the answer itself.

## What else was considered

Only the chosen design was built.

| Option | Why not |
| --- | --- |
| One semaphore around every change | Sixteen groups that cannot recover would hold up all others. A group that waited in it would also act on an old reason |
| A slot that lapses after a fixed time, as for repairs | Under overload every change is overdue, so it bounds only the rate at which they pile up |
| Longer pauses for each group | The total still grows with the groups, and a mended group waits out its pause |
| Choosing copies from the last pings alone | A node that has just gone silent would be chosen for a second, which would double an ordinary failover. So answers are at most 50 ms old |
| Longer timeouts for all | Every silent failure would cost more. Stretching costs that only during overload |
| The median peer as the measure of overload | With two of four nodes paused, the other two would be patient with them. The quickest quarter is slow only if nearly all are |
| One question from a host for all its groups, held until there is news | The better end: no polling at all. It belongs with doing all work for each host and not for each volume |

## Found on the way

- If a machine went silent between a ping and its answer, the pinging node had nothing to resend, and so took a second instead of 400 ms to notice. It now sends a second ping after 200 ms.
- A deposed leader gave up its path to a copy only if it had already found that copy down. That was a race, which patience lost. An overdue ping is now enough.

## Size, and what is left

The supervisor, peers, choice of nodes, relief and the client grew by about 400 lines, of which the slots are 140.

An idle volume still costs its host and its nodes a heartbeat, a record and a poll. That sets how many fit on a core, and no rule of recovery helps a cluster that is
too small for its idle load. A shipper's commits share the node's queue to etcd with changes of epoch, and are bounded only by one for each group.
