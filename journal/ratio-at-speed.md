# The ratio at speed

## The problem

With flash of a fifteenth the uplink is full, so a node protects 36 MB/s times its ratio. The reducer alone gave 6.0. A running node with the same caches gave 4.06 at 142 MB/s,
and 5.47 when it was starved of CPU and shipped 52 MB/s. So something was lost only at speed.

Every figure is one run on the tuning capture, unless it says otherwise. The machine had a load of 50 to 190. A node had 8 hardware threads to itself, but its rates and CPU seconds are still rough.
"The reducer" is `reducer-bench FOLDER pgstock+leveldb+redis+logs --effort 3 --cache 183 --disk-cache 183`. Its runs skipped the comparison, except one of the first change, which gave 5.85.

## Counting bytes

A throwaway table followed one anchor in 32 for the whole run. For each that was stored as a literal, it said where the anchor's last copy was when its batch was recalled.
Two of the node's conditions gave the reducer most of the node's loss. These are MB of literals, of 11,000 MB of writes and unfolded text:

| The reducer | Ratio | Never seen before | Its slice waited for an upload | Chosen, but not matched | Held, but no mark led to it | It had left | No slice was cut |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--batch 64` | 6.01 | 4,176 | 0 | 14 | 236 | 1,218 | 10 |
| `--batch 30 --in-flight 5` | 5.59 | 4,232 | 5 | 139 | 261 | 1,258 | 9 |
| And `--uploading 14` | 4.39 | 4,300 | **1,997** | 6 | 133 | 706 | 97 |

From 6.01 to the node's 4.06 are about 690 MB of uploads:

| Cause | Share |
| --- | --- |
| A slice served nobody until its pack was stored. A full uplink queues 3 to 4 s of batches, and by then their frames had left memory | 60% |
| Smaller batches cut more gzip files. The parts that come a batch early are stored as they came | 8% |
| A zone was marked as used before it was read. That made it the next to leave, and another batch's slices took its slot | 6% |
| The reducer alone has no quiet group, whose writes are noise, and no timelines | About 8%, by arithmetic |
| Not counted: a longer queue than 14 batches, and the dial | The rest |

## What each change gains

Each row adds to the one before.

| The reducer, `--batch 30 --in-flight 5 --uploading 14` | Ratio | Flash written, for each byte of the hosts' |
| --- | --- | --- |
| Before | 4.39 | 0.43 |
| **Slices serve while they wait**, and a use is noted after the read | 5.83 | 0.17 |
| **The slices between two with a fold's rows are read too** | 6.09 | 0.16 |
| Groups take turns of 15 MB | 6.27 | 0.17 |
| **Long turns**: 125 MB | 6.54 | 0.19 |
| Unwanted kinds are mostly not cut | 6.51 | |
| Use is counted by first marks | 6.54 | |

The turns were imitated by sorting the writes. The node's own give a group at most half of a batch, so they gain less.

| A node, `bench.burst` | Steady MB/s | Ratio | Uplink used | Downloads | Leader's CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| Before, `--images 0` | 142 | 4.06 | 94% | | |
| The first two changes. The hosts sent only 171 MB/s | 167 | 6.42 | 56% | 4.2% | 34.4 |
| And turns | 199 | 6.39 | 80% | 2.8% | 32.1 |
| And no borrowing while pressed, and recall's short jobs first | 205 | 6.41 | 84% | 0.7% | 30.9 |
| And first marks and unwanted kinds, with one VM image | 193 | 6.34 | 78% | 0.6% | 30.7 |
| **The second capture**, which decided nothing, with one VM image | 158 | **7.10** | 55% | 0.3% | 29.5 |

During the last, the machine was so busy that the earlier programs, warm, gave 149 MB/s instead of 250 to 300. None of these runs was restored: that step was skipped, or cut short by a time limit.
One more, with `--share 0.4` on cores that it shared with all else, restored all five volumes exactly. It shipped 47 MB/s at only **3.70**. Its lag was 40 s with the uplink idle,
which is when the dial gives up unfolding and zstd's levels. That is the likely cause, and was not confirmed.

**The cores are now the limit, not the uplink.** So the dial mostly stays at zstd 4. Of the leader's samples 36% are zstd, for frames and slices, and 19% the kernel.

## Slices that wait

| Option | Verdict |
| --- | --- |
| Write them at once | A node that goes back with its memory may give a pack's name to other bytes, and a restart may find slices of a pack that was never stored |
| A second table for those in memory | Not built. At this scale they would have been another 150 MB of cache beside 183, which flatters |
| **They take their zones and marks at once, and only the write waits** | One table, and they count against `node.disk_cache`. A zone that has left by then is never written |

A node with 3 GiB for recent data covers the wait from memory, so most of this loss came from the benchmark's scale. One part did not: no slices were cut past 256 MiB of waiting ones, and a full uplink holds about 350 MB of compressed ones.

## Memory for 1 TB of flash

The table of marks took 0.8% of the flash, so such a node needed 15 GB. It now takes 0.2% from 550 GB on, and the memory for recent data shrinks to match: 7.9 GB in all, by arithmetic. No cache of that size was run.
The benchmark's small cache still has 0.8%. With the table cut to 0.2% of it:

| Which mark leaves a full row | Ratio |
| --- | --- |
| The oldest | 4.01 |
| A slice's first mark lasts 16 times as long | 6.04 |
| **And a zone's use is counted by first marks alone** | 6.25 |
| For comparison, a table of 0.8% | 6.54 |

So the smaller table may cost 4%. Less memory for recent data costs more: 768 MiB instead of 3 GiB [cost 2%](lanes-share-one-cache.md).

## The splitter's old block

The reducer's half is in 437d58f1, as `reducer-bench --old-blocks`, and the next commit removes it. The latest slice of every address stands in for the block that a splitter would read and send, so this is an upper bound.
It gave **6.76 against 6.54**. PostgreSQL's literals fell from 1,979 MB to 1,305, but they compress about 17 times. The other three gained next to nothing.
That does not pay for a read of the primary with each write, and more than twice the LAN and journal. The splitter's half was not built.

## The dial, and downloads

The uplink counted as full only when finished packs alone passed a bound that the batcher keeps them under. A node could thus think that its reducer was the limit, and lower its effort, with the link saturated.
Now the link is full when a new batch would have to wait for it, and at least half of what is under way is finished packs. While it is, nothing is given up. This was not measured by itself.

A node whose reducer was the limit downloaded 350 MB and used 1 MB of literals: its batches never waited for the frames. It no longer asks for them.

## What it costs a warm node

`--warm --images 0 --share 0.5 --journal-size 1536MiB`, in turn with the earlier programs. These runs last 20 s, and the hosts limit them.

| | Ratio | Leader's CPU s/GB | Peak GB | MB/s, first to last |
| --- | --- | --- | --- | --- |
| Before, four runs | 7.24 to 7.58 | 24.4 to 25.2 | 5.1 to 5.5 | 184 to 189 |
| 512 MiB may wait, compressed past 384; four runs | 7.43 to 7.65 | 27.7 to 30.8 | 5.5 to 6.2 | 172 to 181 |
| Only idle cores compress them, and the stricter sign of a full link; two runs | 7.37, 7.50 | 26.8, 27.8 | 6.3, 6.0 | 164, 188 |
| **And 256 MiB while they are plain**, on a busier machine | 7.42 | 24.6 | 6.2 | 133 |
| Before, just after that | 7.04 | 22.5 | 5.8 | 123 |

So a warm node still seems to spend 2 s/GB and 0.3 GB more, and was no slower in that one pair.

## Wrong guesses, and what was not built

- **The benchmark flattered.** Its idle follower mirrored the leader's slices and lent them back, which doubled the flash. Of 1,275 MB that had left, 530 matched all the same. The follower now has no disk cache. Only "before" in the node's table had that help.
- That the node needed more batches in flight, since it used 6.5 of 8 cores. Seven instead of five gave 208 MB/s for 205, and with more unfolded batches and views 214. Not kept.
- That smaller tables would make zstd faster on slices. None of five settings was, except one that lost 5%.
- Not cutting unwanted kinds should save about 3% of the CPU. That was lost in the noise.
- Sorting text from the start of a backlog was tried and left out: no core is idle, and it slows restores.
- Keeping exactly what the journal will want was not built. It means unfolding the backlog twice, and a real backlog is a small part of 1 TB.
- Matching rows straight from flash was not built. What no mark finds is now 20 MB of text. A store of rows that is much larger than memory still needs it.
- The allowance for downloads stays mostly unused. What has left is 360 MB of text, chiefly single rows in many frames, and 730 MB of pages. Finding all of it would give about 7.7.
