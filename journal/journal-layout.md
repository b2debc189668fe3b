# How the journal lies on disk

## The problem

A node may hold 300 GB of 4 KiB records from hundreds of groups: 75 million records. It must open in
seconds, in little memory, reuse space around a group that is not shipping, and after a crash tell three
things apart: a torn tail, damage, and bytes that only look like records.

The options below were reasoned about, not built, unless a number is given.

## Finding a record

| Option | Verdict |
| --- | --- |
| Every record's place in memory | 8 bytes a record is 600 MB, and opening reads all 300 GB |
| A sparse index, scanning from the nearest entry | A quiet group's records lie far apart, so its reads scan the loud groups' |
| RocksDB | A second write-ahead log and compactions beside the one sync that hosts wait for |
| A table at the end of each segment | Its space must be reserved as records come, and writing it delays the next batch |
| **A table in a file beside each segment** | Written in the background, and only a hint: a missing or damaged one costs a scan of one segment |

Memory then holds one run for each stream in each segment. Opening reads the head of each table and scans the
two segments that have none.

## Telling records from stale bytes

Zeroing a recycled segment would double the disk's writes. A sequence number in each batch can be guessed, and
a host's volume may well hold a copy of a Varve journal. So every header's checksum is seeded with a random
salt and its own offset, and the salt changes when a file is reused.

The first sketch kept the salt in a header of the segment. Then one bad sector loses the segment, and a missing
file goes unnoticed. The salts now live in a manifest, kept twice and overwritten in place, which costs no
rename and no directory sync.

## Telling damage from a torn tail

"Stop at the first bad record" silently drops acknowledged records after a flipped bit. "A good record after
a bad one means damage" cries wolf, because a power cut keeps any subset of the sectors in flight. So each batch
says how much was synced before it was written, and only a bad batch before such a mark is damage.

That leaves the last batch. A second sync for a commit mark would double each write's wait. The mark is
written when the journal has been idle for 20 ms instead, in the place that the next batch will overwrite.

After a restart nothing is appended to an old segment. Otherwise a whole batch beyond a torn one could come back
to life at a later crash. The old segment is cut to its length, so a node that keeps crashing does not use up its
journal.

## Space

Segments are allocated one ahead of the writer, not all at once, so an idle node takes little disk. (Released ones are [kept for healing](healing.md#released-segments-stay-readable).) A full disk
therefore has to be survivable: it lowers the capacity, which slows hosts as a full journal does.
A record larger than the rest of its segment makes the file grow. Splitting it over segments would have put a
second case into reading, scanning and freeing.
