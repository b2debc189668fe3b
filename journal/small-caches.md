# What small caches lose

With caches of a fifteenth of the data a node reduced the burst's mix 6.5 times, and with all of it cached 8.1. Ample flash mended under half of that. This is the search for the rest.

The figures are of `reducer-bench FOLDER pgstock+leveldb+redis+logs --effort 3 --cache 150 --disk-cache 150 --batch 25 --in-flight 5 --uploading 14`, on 6.0 GB with seed 6301. Its writes were sorted by group in runs of 128 MiB, as a node with a backlog takes them.
To save time frames were sealed at zstd 1, which gives 6.20 where zstd 4 gives 6.83, and nothing was read back. Each row is one run on an idle machine. Ten runs at zstd 4 differed by 1%.

## Flash, memory or batches

| MiB of memory | Of flash | In a batch | Ratio | MB of literals: PostgreSQL | LevelDB's tables | Redis's rewrites | Gzip files |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150 | 150 | 25 | **6.20** | 1,021 | 183 | 197 | 55 |
| 150 | 3,000 | 25 | 7.02 | 162 | 60 | 208 | 3 |
| 768 | 150 | 128 | 7.15 | 773 | 138 | 50 | 3 |
| 3,000 | 150 | 25 | 7.50 | 432 | 49 | 23 | 3 |
| 3,000 | 3,000 | 25 | 7.67 | 199 | 43 | 23 | 3 |
| 3,000 | 3,000 | 128 | **7.97** | 284 | 45 | 24 | 3 |

Of the 215 MB of uploads between the first row and the last:

| Cause | MB | |
| --- | --- | --- |
| Flash | 113 | The four programs would use about twice the cache. It goes to those that save most with it, so PostgreSQL gets none |
| Memory | 72 | Nearly all of it is Redis, for which flash does nothing. A rewrite takes its rows from all of the last one's slices and the log's, and a fifth of the rows have a mark. So a row is found only if its slice is in memory for another's sake |
| Batches that end inside a gzip file | 30 | A file system writes a file's parts in any order. Those that come a batch early are stored as they came: a tenth of the gzip files' bytes |

## Trials

| One change | Ratio | |
| --- | --- | --- |
| A table of fine anchors three times as large | 6.30 | The next rows have it too. With 768 MiB of memory or more it gains nothing, so a node of the usual size would only lose cache. Not kept |
| Six times as large; a larger table of anchors | 6.27; 6.27 | |
| Only every other fine anchor of a recalled slice | 6.24 | |
| Slices are read again though memory has them | 6.24 | |
| Neighbours are read across 400 KiB, not 96 | 6.31 | |
| A table of marks three times as large; and three times the marks | 6.15; 6.26 | |
| Slices of 32 KiB | 6.35 | A database's page would cost four times the read |
| Slices at zstd 3; at zstd -1 | 6.31; 6.01 | The second saves about 1 CPU s/GB |
| Unfolded text gets a new slice only if a quarter of it is new | 5.95 | |
| Two views, not three | 6.26 | |
| Batches of 50 MiB | 6.21 | The budget for recalling is then the limit |
| Batches of 50 MiB, and of 100, with twice that budget | 6.49; 6.73 | Not kept. It holds more memory beside the cache, which is what `node.cache_size` is set to bound. A node of the usual size has such batches already, so only the benchmark would gain |

We had guessed at the tables, since one batch puts more rows into the fine one than it has places. That was worth 1.5%.

## What was built

Both concern how a node cuts batches, so a node of any size gains by them.

**A window takes in the rest of a gzip file** (`gzip_run.h`). After a gzip header, it goes on until a long write does not look compressed, by at most 16 MiB and its own size. Cutting where the addresses have no hole was the other idea, but a VM's image has none.
Going on after any write that looks compressed would lengthen every window of an encrypted volume. The most that this can gain is the 30 MB above, or 3%, since in the last row no batch ended inside a file. It was not measured by itself. It cannot help while the file is still being written.

**Short turns wait to grow** (`should_grow`). A node took long turns only once it had a backlog. One that keeps up, as it is meant to, cut a batch as soon as it had a batch's worth, with an eighth of it from each of eight groups.
It now waits for up to 3 s, or an eighth of its journal, unless most of the bytes are in groups that have two turns' worth. In the reducer, on another capture of the same seed and a busy machine:

| | Ratio | MB of text from gzip files | Redis's literals |
| --- | --- | --- | --- |
| Groups are mixed evenly | 6.24 | 1,041 | 160 |
| They take turns | 6.37 | 1,094 | 148 |

A busy node's lag is up to 3 s higher for it, which is still under a calm one's 15.
