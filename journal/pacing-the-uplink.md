# How much to have on its way to the store

## The problem

The first shipper reduced up to three batches of 128 MiB at once, and uploaded their packs side by side. That suits a 400 MB/s link.
On a scaled night (`bench.night ample --uplink 3`, four nodes) it is minutes of link for each node. All the packs arrive late
together, so journals were freed in lumps, and filled although they were as large as planned.

## What changed

Batches and the bytes on their way are now a few seconds of what the link is seen to carry. Only slow uploads count as a measure of
the link: quick ones show the store's latency. And since a link is shared by connection, a node whose oldest write is clearly younger
than its peers' sends one pack at a time. Making it stop altogether would even the lag out faster, but idles the link whenever the
laggard is held up by something else (reasoned, not tried).

One run each, on a busy machine, with a build at `-O1`. The plan's peak lag was 94 s.

| | Slowest write, the failover aside | Uplink busy | Peak lag |
| --- | --- | --- | --- |
| Fixed batches (`aa4c4d6`) | 45 s | 82% | 147 s |
| Paced, and giving way (`b7d604f`) | 0.27 s | 92% | 103 s |

Most of the missing 8% was at the start of the burst, while batches still waited for their 15 s. A batch is now also due as soon as a
paced batch's worth is waiting.

## A second design, built at the same time

It was never on main. It halved the batch whenever one took over 6 s to be stored, and made a node stop outright while another
had older writes and its own uploads were slow. It also cut every batch as a slice of time across all groups, where the first design
took one group's backlog at a time. Groups share journal segments, so only a slice of time frees any.

`bench.night ample`, one run each, on quiet machines of 8 cores. The plan's peak lag was 94 s.

| | Slowest write, the failover aside | p99 | Uplink busy | Peak lag |
| --- | --- | --- | --- | --- |
| Fixed batches, one group at a time (`9af9022`) | 52 s | 33 s | 93.2% | 172 s |
| Halving, stopping outright, slices of time | 103 ms | 29 ms | 90.1% | 103 s |
| Paced, one pack at a time when ahead, slices of time (`523b712`) | 40 ms | 11 ms | 99.8% | 98 s |

Stopping outright kept all groups' lags within 2 s of each other, against 15 s, and left holes in the link each time that the turn
passed from one node to another. We kept the pacing of the first design, and the slices of the second.

## Oldest first, across nodes

Giving way was not enough. The full 20 minutes peaked 14% and 15.5% above the planned lag, with the link full and the reduction as
planned. After ten minutes the furthest group was 380 s behind, where strict oldest-first gives 280 s. A link is shared by connection.
After a node's death one survivor leads four groups and another two, and one pack at a time is still a third of the link.

So nodes now queue, and one of them says who begins the next batch. The alternatives were only reasoned about. Dividing a measured
rate, as `--uplink` does, needs the link's capacity, which nobody sees while all keep under it. Raising the plan's figure would have
hidden a real unfairness.

| `bench.night ample`, one run each | Uplink busy | Peak lag (plan: 94 s) |
| --- | --- | --- |
| Equal batches, 3.5 s under way; an older node holds room for its next batch only | 93.9% | 98 s |
| **Batches of varying size, 4.5 s; an older node holds room for all its older bytes** | 97.6% | 87 s |

With the second row, the full 20 minutes peaked at 1,071 s against the planned 1,065 s, with the uplink 99.7% busy (`e5f2571`).

The first row already kept the long night's groups within 4 s of each other at 565 s, where the ideal is 551 s. It was never committed.
What was wrong with it, and with the steps between:

- **Convoys.** Equal batches that begin together also end together, since they share the link evenly. It then idled while the next were
  reduced, for 0.3 s in every 10 or so. Drawing each size from a half to one and a half of the mean parts them.
- **Room for one batch.** When several batches ended at once, the oldest node took one and the others took the rest. In a simulated
  cluster with backlogs of 4:1:1, the small two were done while the large one was 115 s behind.
- **A rate from arrivals** with 5 s of memory read three packs that took 40 s as a link four times as fast, and opened the gate.
  The memory now follows the packs' time.
- **A calm evening** raised the link's estimate by half with every small, quick pack, without bound. It now needs evidence.
- **Latency looked like a full link.** With requests of 5 s, the window shrank to match the rate, which shrank the rate: 79% busy in
  the simulator. The time of a catalogue's upload, which is nearly all latency and retries, is now added to the window: over 90%. A
  sudden rise still costs a minute or so where a node has few groups, and so few commits to learn from.
- **The dip after a node's death** was not the queue's. New leaders reduced the dead node's batches again, met its claims in the index,
  and waited 8 s for packs that would never come. Claims of a silent node no longer count.

The order is not strict. An eighth of the room, and so one batch in six or seven, is always open to the other nodes. A node that holds more than about 80% of all
new data falls behind the rest. We kept that: it covers a laggard whose own path is slow, and modest groups stay current beside a
first copy (2 s behind, with a fifth of the link).

## First copies

A first copy trickled once a journal was half full, and otherwise ran at `--copy-rate`. By the plan's own example that is a backlog of
1.9 TB for two days: twenty minutes of lag, which oldest-first makes every group's, and a sixth of the room that the burst needs. This was
found by reading, not in a run.

| Option | |
| --- | --- |
| Pause while the group's lag is high | By the time that lag is 45 s, a copy at 25 times the drain has queued 19 minutes. And a small volume added in the burst would keep its whole group unrestorable until the morning |
| Trickle at a fixed rate instead | 1 MB/s for each of 2,400 volumes is more than drains |
| **A window of the copy's own unshipped bytes: what drained in a minute, and at least 512 MiB for each host** | Clocks itself, as TCP does. Small copies never wait |

On a 10 MB/s link with 8 MB/s of live writes, the link stayed at 10.0 MB/s, also with 40% of requests failing, and straight after an outage.
The first version left out the bytes that were sent and not yet saved, and overshot its test's bound on some seeds.

The minute was 30 s at first. But a window grows only while the lag is under its target, and 400 busy groups have nearly that much with
an idle link, so one host would have stayed at 18 MB/s. A resync is held back only if it is over 8 GiB, since its group is in a gap until it ends.

## The forecast

Each group's own rates gave answers from 28 to 42 minutes for one cluster. Worse, a steady group drains slower than it writes for as
long as the others' burst is being shipped, so by its own rates the journals would fill while they were emptying. The queue now adds up all its groups' rates.
