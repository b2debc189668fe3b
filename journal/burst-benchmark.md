# A benchmark of the burst that cannot flatter

`bench.streams` gave 10 to 1, and said nothing of one node's speed. With a disk cache of a fifteenth of the data the same mix gave under 5,
and a node of 8 cores shipped 77 MB/s where the burst brings 273. `bench.burst` measures what a site would see.

| What flattered | What `bench.burst` does |
| --- | --- |
| Caches that hold all the data | The disk cache is a fifteenth of the bytes that the volumes hold at the end. `node.cache_size` and `node.index_memory` are as small. The upload cache is off, since at this scale it would hold every pack and hide the downloads |
| The rate at which journals fill | It counts what has reached the store. One run took 165 MB/s from the hosts, and shipped 103 |
| Three nodes sharing the work, or a node that began with all of the machine's cores | One node leads every group, and is started on its own cores. The run fails if another ever leads |
| One group | Each stream of each capture is a group |
| Files that lie in order | One volume in four has its clusters in the order of their first write |
| A run that is cut short, with a cache that was sized for all of it | It prints the data for each byte of flash, and marks under 15 as a miss. Such a run gave 5.5 to 1, and a shorter one with a cache to match 4.3 |

## Many groups

| Option | Verdict |
| --- | --- |
| One capture to several groups | It deduplicates |
| Stripes of one volume, as `bench.streams --groups` | They cut compressed files |
| A capture cut in time, each part on the image that the earlier ones left | One part's base is what another is about to write, so it deduplicates too |
| The same on empty volumes | Too harsh, since a part rewrites rows that have not been seen. Kept as `--parts`, for when one capture must do |
| **Several captures, each with its own seed and length** | Chosen. Two minutes at 300 MB/s take 36 GB of them |

## One leader

The balancer shares groups out after 15 s, and we wanted no setting that only a benchmark uses. The second of two nodes cannot be drained.
So there are three: one is dead, and one is being drained, and takes the second copies for want of another.

## What still flatters

- A site's node follows as much as it leads, on the same cores and with the same flash. Here the follower has its own. Its CPU is in the total, and `--nodes 3` has no such help.
- Every capture of `pgstock` starts from the same rows. They are a small part of the uploaded bytes.
- The disk cache is small enough for the kernel to keep in memory, where it is not read directly.

Against those, programs' own cycles of compaction and rotation do not shrink with the caches, and all nodes share one disk.
