# A first copy that pays only for data

A model tester protected an empty device of 64 GiB. Its zeros went to the log as small records, but were charged to `--copy-rate` in full: 83 minutes
for each terabyte. Trimming the whole export did not shorten that. And a copy or a comparison of a file left all of it in the host's page cache.

## What limits a copy of data

Not the copier. In `bench.burst --first-copy`, four hosts put 926 MB into the journal in the first 1.6 s, and then waited for a node that shipped 45 to 51 MB/s.
At the 4.4 to 1 of those volumes, an uplink of 36 MB/s is full at 160 MB/s. So the reducer and then the link decide, and the copier's reads stayed one at a time.

## Each change by itself

| Change | Before | After |
| --- | --- | --- |
| Only data that is sent is charged, and zeros are crossed in reads of up to 4 MiB. An empty loop device of 4 GiB, on a busy machine | 24.4 s, and 11.8 s of the splitter's CPU | 1.8 s, and 0.7 s |
| What live changes cover is not read. 16 MiB of data, of which 14 are trimmed | 16 MiB read | Under 5 MiB |
| Both, on 64 GiB that are trimmed at once | 344 s at the default rate | Protected 1 s after the trim, with 2.9 GB read |
| Copies and comparisons read a file directly | All of it is left in the page cache | None of 256 MiB |

The costs: `--copy-rate` no longer bounds how fast zeros are read, so long reads are made only while no write is under way. A file that is cached is read from its disk.
During a copy each write is added to one more set of ranges.

At first each volume kept one more descriptor for the direct reads, which we took for free. With its file of intents that made seven, where 0.3.0 had six.
So a host with 3,072 volumes and a limit of 20,000 no longer started. Each read now opens the file for itself, and goes through the page cache if it cannot.

## What was not built

| Option | Why not |
| --- | --- |
| Drop pages after reading them | It also drops those that the application had cached |
| `RWF_DONTCACHE` | It needs Linux 6.14 |
| One watch on the volume for the whole copy | After 50,000 scattered writes it forgets everything, the first trim too. A new one each second loses only that second |
| Clean every granule that a write covers | Random writes would cut the copy into many small reads |
| Ask a device for its holes | Linux has no such call for block devices |

## Thin images with scattered blocks

A lone block of 4 KiB cost a read of 256 KiB, and 64 KiB were sent for it and charged to `--copy-rate`. Zeros are now looked for in units of 4 KiB, and a block with a long hole behind it is read alone.

| 64 blocks of 4 KiB | Sent before, by arithmetic | Sent now | Read before, by arithmetic | Read now |
| --- | --- | --- | --- | --- |
| One in each 512 KiB | 4 MiB | 256 KiB | 16 MiB | Under 1 MiB, with the samples of a start |
| One in each 32 KiB | 2 MiB | 256 KiB | 2 MiB | The same |

Runs of zeros under 16 KiB stay in their write: a record costs more in the journal and the timeline than the reducer's step for them. Extents that lie close together still share a read, since reading a hole costs no I/O, and asking for each extent costs a trip to a thread.

## Gzip files at rest

A first copy of the burst's volumes has rotated logs, whose text repeats nothing. One run each, on an idle machine:

| | Gzip is | Ratio | CPU s/GB | MB/s, first to last |
| --- | --- | --- | --- | --- |
| The reducer alone, at zstd 4 | Unfolded | 3.90 | 29.6 | |
| | Left alone | 3.88 | 16.5 | |
| A node of 12 cores, whose uplink is the limit, mostly at zstd 6 | Unfolded | 4.45 | 49.6 | 133 |
| | Left alone | 4.24 | 32.6 | 129 |

So it pays while there are cores to spare for a stronger codec, and is pure loss when there are not. Copies now keep their deflate streams while the dial says that the cores are the limit. That switch was not timed by itself.

Going by each volume's yield would need no flag on a write. But a volume remembers its yield for a GiB of writes, so its first copy would bar the gzip files that it writes next, which match its logs almost wholly.
