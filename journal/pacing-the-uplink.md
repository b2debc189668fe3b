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
