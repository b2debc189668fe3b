# Making the way back fast

All runs are against the lab's store at 400 MB/s, 50 to 300 ms a request and 1% failures, on data that compresses 4:1.

## A full restore

| Step | Result |
| --- | --- |
| First version: 16 batches of 32 MiB in pack order, frames of about 65 KB | 2 GiB in 8.4 s: 8,300 requests, 65 MB/s of the link |
| Frames of 1.25 MiB, and frames fetched ahead of unpacking | 6 GiB into memory-backed files in 11 s on a very busy machine, about 200 MB/s of the link |

The first was bound by requests in flight. Joining neighbouring ranges into one request was designed and dropped, because the
reducer's larger frames arrived first. Bytes in flight were the next limit, by arithmetic: a batch holds its unpacked size
while it waits for the link, so filling the link at 4:1 would take over a gigabyte. Fetching stored frames ahead takes a quarter of that.

Then the target was the limit. On a quiet machine with 32 cores, 16 GiB from the store alone, alternating:

| Writes to the image | Seconds | Downloaded, GB |
| --- | --- | --- |
| Through the page cache, with early writeback (commit d24f3a9) | 64.8, 18.6, 18.2 | 7.83, 4.31, 4.28 |
| Runs of 1 MiB or more with `O_DIRECT` | 17.9, 12.2, 12.2 | 4.38, 4.28, 4.27 |

Each first run came soon after the data was loaded. The worst showed a bug: behind a slow disk, frames that had just been used
were newer in the cache than those fetched ahead, and pushed them out, so most were fetched twice. Frames and directories
that are fetched ahead are now held. They also get their room in order: when whichever batch had its directory first went
first, a restore that was killed after 38 MB of 100 had saved almost no progress.

## An aged volume

A restore fetches every frame that has one live byte. Under uniform overwrites a frame of age *a*, in turnovers, is
e^-*a* live. Emptying frames at age *A* gives a fetch of *A* / (1 - e^-*A*) times the live size, for e^-*A* / (1 - e^-*A*) more
uplink: 2.6 times for 10% at *A* = 2.4. Frames small enough to do the same, 32 KiB or less, would lose much of the compression.

Moving pieces inside the timeline would have needed new rules for the collector. Asking the splitter to send those ranges again
needs none: they are ordinary writes of the same bytes. It costs the host a read, and the journals their bandwidth.

A volume of 1 GiB, overwritten at random in 8 KiB at 50 MB/s, looked at every second, one run each:

| Turnovers | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fetched, without refresh | 2.00 | 3.37 | 4.39 | 5.43 | 6.61 | 7.09 | 7.46 | 7.38 |
| Fetched, with it | 2.00 | 3.31 | 3.51 | 3.70 | 3.19 | 3.13 | 3.24 | 3.15 |
| Uploaded in that turnover, with it | 1.00 | 1.04 | 1.09 | 1.12 | 1.11 | 1.12 | 1.11 | 1.13 |

That is 9% more uplink in all, and short of the goal of 3. Without refresh the fetch is about 0.4 above all that was ever
stored, so some frames are fetched twice. The likely cause, not confirmed, is bases of deltas that have left the cache. The
planner does not see bases at all: a unit test failed because a few repeated pages each kept an old frame in the restore.

Refresh looks only every ten minutes, and never while the uplink is full, because host bytes for each uploaded byte come first.

## Rolling back

The host's disk gets only what differs, but the store gives whole frames. A change of 1% in pieces of size *p* touches
1 - e^(-0.01 *f* / *p*) of the frames of size *f*. With frames of 4 MiB that is under 5% only for pieces of about 1 MiB, and
everything for scattered 8 KiB; runs gave 4.8% and 6.6% for the first, and 99% for the second. Frames of 32 KiB would meet 5% for those, at the price above. Having
splitters journal the old bytes too would double the write path's traffic. Neither was built. A node first fetched 8 MiB of a volume at a
time, which on an aged volume fetches the same frames again for each reply. It now gathers 64 MiB.

## The first read

A recent moment that had been shipped took a median of 2.0 s through the cluster, on a busy machine: segments, then a directory
and a frame for each level of deltas, each a round trip to the store. The leader now keeps its last uploads in memory, and the median
there fell to 0.55 s. `restore`
and `drill` do not use them, so that they still find what is wrong in the store. A moment's shipped part is also opened only when
a range needs it. That came from another need: a crashed host could not roll forward during an outage of the store, although
all its changes were in the journals.
