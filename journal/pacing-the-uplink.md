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
