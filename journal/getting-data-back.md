# Making the way back fast

Unless a section says otherwise, runs are against the lab's store at 400 MB/s, 50 to 300 ms a request and 1% failures, on data that compresses 4:1.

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

The rest of the link's idle time was at the two ends. At 4 GiB on 8 cores it was in use for 60 to 65% of the restore. Hedged
reads (below) brought the first frame's request to 0.6 to 0.9 s. The frames on the link were cut from up to 340 MB to 128 MiB,
because requests share a link evenly, and so all arrived late and at once. The two together gave 70 to 73%. From the first request
to the last answer the link then carried 390 MB/s, so what is left is a fixed second.

A trace of every request then showed where that second went. Seconds at 4 GiB, where the frames alone take 2.69, over four runs each:

| | Segments asked for | First frame asked for | Last frame in | Process ended |
| --- | --- | --- | --- | --- |
| As it was | 0.30 to 0.40 | 0.67 to 0.81 | 3.51 to 3.70 | 3.73 to 3.85 |
| The timeline is opened on the catalogue's copy, beside the search | 0.07 to 0.20 | 0.41 to 0.58 | 3.28 to 3.40 | 3.47 to 3.62 |
| And huge pages, since taken out | 0.09 to 0.26 | 0.46 to 0.79 | 3.21 to 3.53 | 3.29 to 3.61 |

We took the end for the disk. It was the kernel taking back a gigabyte of small pages: the image was synced 0.04 s after the last
frame. Huge pages for one command took a hook in jemalloc (commit df41d1f), and with it about one restore in 550 hung for ever: a
thread whose first call was a `free` locked the same mutex twice. That was not worth 0.15 s. The first attempt at the overlap changed nothing, because the newest moment opened its timeline only at the first read.

Three round trips are left before the first frame: the catalogue, the segments and the directories. Two more steps were only reasoned.
Asking for directories as each segment arrives saves about 0.1 s, and only for a volume so young that it has no layer. Fetching the newest
segment's frames at once would fill the link 0.3 s sooner, but they are last in pack order: the disk would wait instead, unless a resumed restore gave up its one mark.

At 12 GiB the link carried about 400 MB/s in each half second between the ends. We suspected the allocation of blocks under
`O_DIRECT`, but allocating the image first changed nothing: 9.29 to 9.63 s against 9.33 to 9.38, in four pairs.

At 12 GiB the link is now in use for 87 to 89% of the time. Against restic that gave 2.21, 2.14 and 2.06 times, and on the last build 2.33, 1.85
and 1.95. Our time stayed within 9.1 to 9.3 s, and restic's varied from 17 to 21 s. Against its best, even a link that is never idle would give 2.1.

## A real database

Every benchmark had used rows that are stored whole, or captures that fit in the cache. With the cache cut to a sixteenth, which
stands for a database sixteen times as large, the restore collapsed. A database's pages are deltas, the pages of one frame copy
from frames all over history, and each miss fetched and unpacked a megabyte for one page.

| Stream, on a busy machine | 2 GiB of cache | 128 MiB | 128 MiB, with the shelf |
| --- | --- | --- | --- |
| `pgtext`, 1,031 MB | 3.9 s, 199 MB fetched | 70% done at 20 s; 1,701 MB by 25 s | 8.8 s, 270 MB |
| `maria`, 266 MB | 2.3 s, 94 MB | 7% done at 20 s; 1,923 MB by 25 s | 4.9 s, 102 MB |

The shelf is a mapped scratch file of unpacked frames. A frame goes there when it is unpacked for the second time, so a restore
that does not need it never writes it. The other options were only reasoned:

- Stored frames on disk take a quarter of the room, but still cost a whole unpacking for each page.
- Larger batches, or batches by address, divide the cost by a constant. It still grows with the square of the size.
- A sweep from the newest frame to the oldest, with unfinished pieces in a queue on disk, fetches each frame exactly once.
  But no piece is finished in order, so a restore could not resume from one mark, and `serve` would gain nothing.

No database that is larger than the machine's memory has been tried, where the shelf's reads go to the disk.

## Small volumes that were overwritten many times

Volumes of 128 MiB that had been overwritten 40 times restored at 65 to 70 MB/s. A trace of one with 20 overwrites, 134 MB in 2.8 s:

- It fetched 364 MB, eleven times its compressed size.
- 104 MB of that were frames with no live piece. A page that is overwritten with unrelated rows agreed with its last version in a few runs
  of 50 bytes, and copied them: 1% of the bytes, and 57 bases for each frame. Such runs are now dropped. The six real
  streams' ratios did not change in the second decimal.
- About a second is the start, whatever the size.
- In a later profile 43% of the CPU was threads spinning on the image's lock in the kernel.

Writing 1 GiB in random 8 KiB from 16 threads, two runs each; the sync then takes 0.5 s:

| | Seconds | CPU seconds |
| --- | --- | --- |
| As it was | 0.89, 1.04 | 5.7, 5.4 |
| One thread at a time | 0.81, 0.94 | 1.0, 1.1 |
| **The same, allocated first** | 0.56, 0.58 | 0.7, 0.7 |
| Mapped, allocated first | 0.97, 0.89 | 8.2, 7.4 |
| `O_DIRECT`, allocated first (no sync is left) | 3.03, 2.18 | 7.8, 7.2 |

After 30 s of that benchmark, about four overwrites, the groups of 256 MiB now restore at 136 to 141 MB/s from the store alone. That is
under two seconds each, so the figure mostly shows the start.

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
| The same, today | 2.01 | 3.00 | 4.00 | 4.99 | 5.95 | 6.44 | 6.68 | 6.71 |
| With the first refresh | 2.00 | 3.31 | 3.51 | 3.70 | 3.19 | 3.13 | 3.24 | 3.15 |
| With today's | 2.01 | 2.52 | 2.64 | 2.62 | 2.67 | 2.65 | 2.70 | 2.74 |
| Uploaded in that turnover, with today's | 1.00 | 1.08 | 1.10 | 1.11 | 1.10 | 1.11 | 1.10 | 1.10 |

Both kinds of refresh cost 9% more uplink in all. The first row fetched more than was ever stored. We blamed bases that had left the cache. Two
things changed at once, so the shares are not known: the copies by chance (above) went, which had kept emptied frames in the
restore, and a batch now also ends by the stored size of its frames, so all of them are held until they are used.

Real deltas keep their bases too, and emptying a base is wasted uplink. Only a frame's steps say which base a page needs, and reading them
would cost a restore's download at each look. So the planner guesses from the directories: each live extent of a frame that is
mostly deltas marks one of that frame's bases. A unit test covers this; no aged real database has been measured.

Refresh first looked every ten minutes, which a quick load outran. It now looks whenever a group has taken enough writes, and reads
the directories from the nodes. Small, busy volumes therefore pay its 9% within a minute. That made incompressible data grow by 5%,
where the goal is 2%, so it now spends only a share of what reduction saved, and such data is left to [strips](strips.md). It never runs while the uplink is full,
because host bytes for each uploaded byte come first.

## Rolling back

The host's disk gets only what differs, but the store gives whole frames. A change of 1% in pieces of size *p* touches
1 - e^(-0.01 *f* / *p*) of the frames of size *f*. With frames of 4 MiB that is about 5% for pieces of 1 MiB, and everything for
scattered 8 KiB, which is what a database makes. Someone has to have the old bytes in smaller units, or nearer.

[Frames in strips](strips.md) give smaller units where that is nearly free, which it is not for a plain database.

**The nodes' own uploads**, in a ring on disk, cost no uplink and change no format. Of a full restore, a rollback downloaded, before strips:

| The change | Held by a node | Only in the store |
| --- | --- | --- |
| 1% of 4 GiB of rows, in pieces of 1 MiB | 0.02% | 6% |
| The same in 8 KiB | 0.03% | 102% |
| The last 1% of the writes of `pg`, `pgtext`, `maria` | 2%, 0.6%, 1% | 73%, 34%, 128% |

It helps where the page's last version is recent, and not for a page that has lain still for longer than the ring reaches. For a plain database that
remains a miss. The ring writes the stored bytes to the journal's disk once more. In three pairs of 30 s at 200 MB/s, p99 was 9 to 13 ms with it
and 11 to 25 ms without, so its cost is under that noise. The first version wrote 256 KiB at a time and handed each block to the
compute threads; a rollback then still downloaded 44%, most likely because it fell behind and dropped packs. It now hands over up to 1 MiB.

The ring brought one fault of its own, which a fault run found. A node gave the directory of a pack that the store had since replaced
by a hollowed version, but had lost one of its frames. Each retry asked the node again, so a retained point gave an I/O error. A
reader now stops asking the nodes for a key that the store lacks.

A node first fetched 8 MiB of a volume at a time, which on an aged volume fetches the same frames again for each reply. It now
gathers 64 MiB. It counted those in whole pieces, of which a rollback may want a thirtieth; it now counts what it keeps.

## A thousand volumes

Each volume's rollback makes three requests of a node, and each request loaded the group's status and catalogue, with all its volumes, and
opened the timeline. One run each on 8 cores, with 1,000 volumes of 1 MiB:

| Seconds | Rollback of one write; of one in each volume | `verify` |
| --- | --- | --- |
| As it was | 14; 19 | 8 to 10, from the nodes' uploads |
| The volumes share a moment and its changes, for as long as one is reading | 3.7; 3.0 | 38 to 44, from the store |
| And it outlives the pauses between them | 4.2; 6.3 | 1.0 |
| At 027693f, where a splitter also saves its volumes' notes side by side | 1.3; 1.3 | 0.8 |

Sixteen volumes waited for the same frame, ended together, and left nobody to hold the cache. Keeping it for a while needed care: a
second `verify` must not pass on frames that the first fetched before they were damaged, so each command has its own. Reading the
code for this showed that `verify` had never set the flag that passes the nodes' uploads by, and so missed a lost pack for as long as a node had it.
Reading the store has its price: `verify` of 1 GiB after a million scattered writes takes 15 s, where it took 8.

## The first read

A moment takes up to a dozen round trips, one behind the other, and a round of many requests waits for its slowest. Of one
request the mean is 175 ms, and of the first of three copies 112 ms; for a round of 14 it is about 280 against 200. So commands now send
small reads three times at once. Waiting before the spare copies is usual, but gains little when the delay is spread evenly. The directories
of a frame's bases are also fetched beside the frame, if they are few: with up to 48, a test of the requests for one read failed.

| Seconds, median and slowest of 20 | The store alone | Through the cluster, shipped lately |
| --- | --- | --- |
| At first, on a busy machine | | 2.0 |
| The leader keeps 96 MiB of uploads in memory | 2.28, 2.65 | 0.44, 1.15 |
| Hedged, and every node's ring on disk | 1.42, 1.72 | 0.23, 0.34 |

`restore` and `drill` do not use the ring, so that they still find what is wrong in the store. A moment's shipped part is also opened only when
a range needs it. That came from another need: a crashed host could not roll forward during an outage of the store, although
all its changes were in the journals.
