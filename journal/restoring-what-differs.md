# Restoring only what differs

## The problem

A model tester who failed back by the manual found that `restore --onto` downloaded all of a volume onto a disk that already held it. An interrupted one began again, too.

## Options

| Option | Verdict |
| --- | --- |
| A progress file, as `--to` has | It resumes, but does nothing for an old disk. A device has no place for it, and nothing shows that the disk is still as it was left |
| The user names the point that the disk holds, and the timeline gives the changes | No disk is read. But the disks of a lost site hold no point: they have writes that were never shipped. A standby does this for its own disks |
| Use the nodes' digests, as a splitter does | It needs a cluster, and there is none after losing a site. It also downloads a part of a piece to compute its checksum, and would then download it again to write it |
| Compare on the reader, with the checksums in the timeline and the packs | Chosen. It keeps no state, so resuming is running it again |

## What went wrong

The first version compared whole pieces by their checksums, and parts of pieces by their packs' block sums. A failback test that had changed 320 KiB, and lost three pages, moved 1,280 KiB.
A copy that only refers to older data makes a tiny pack, which cannot afford block sums, so all that a write had left of a 256 KiB piece was fetched.

An older disk still has the whole of such a piece, at the place where it was written. So each piece is now tried whole first, which needs no block sums. The test then moved 1,088 KiB:
the 320 KiB, and one whole piece for each of the three pages. Nothing finer is stored about those.

With block sums, 120 scattered pages in 96 MiB move under 1 MiB, and download under 3% of the volume.

## 32 bits

A checksum that verifies a download is asked about a few damaged pieces. One that decides to skip a write is asked about every piece that differs.
A terabyte of other data in pages of 8 KiB is 134 million of them, so one restore in 32 would keep a wrong page. That was worked out, not seen.

| Option | Verdict |
| --- | --- |
| Longer checksums | A new format, and no help for stored history |
| Trust no match in a pack that differs almost everywhere | Chosen at first, and since replaced. It covers a disk of other data, and all that was written since an old disk's time, which lies in new packs. It fetches at most a sixteenth more |

That left a change among pieces that are the same, which was missed once in four billion such changes. We took that for rare.

### The odds for a whole restore

"Once in four billion" is for one change, and a restore has many. The rule above dropped a pack's matches only if over 94% of it differed, so every change in any other pack took that chance.

| Changed blocks of 4 KiB, among others that are the same | A restore keeps a wrong one |
| --- | --- |
| 100 MB, as a lost site's unshipped writes | 1 in 180,000 |
| 10 GB, as in taking 1% of a terabyte back | 1 in 1,800 |
| 100 GB | 1 in 180 |

A download is checked by a tag of 128 bits before its checksum, so a full restore takes no such chance. A splitter's comparison has the same 32 bits.

Nothing longer is stored about the hosts' bytes: the tags are of what was compressed and encrypted, and hooks are samples. But a piece with block sums has two checksums, and we used only one.

A first mend used both in two special cases. It still kept a block that matched by chance beside one that differed, so the table held for a volume's first copy, whose pieces are long. That is no safe default for a command that had been exact.

### Two checksums in a pack that differs, since replaced

**In a pack of which anything differs, no byte is kept on the word of one checksum.** A matching piece must match by its blocks too. One that is mended by blocks is checked whole, and fetched whole if that fails. What has only one checksum is fetched.
This replaces the sixteenth and both special cases. `Comparison.FetchesAChanceMatchBesideAChangedBlock` and its neighbours plant real collisions.

| Where a mended piece is checked | Verdict |
| --- | --- |
| On the disk, after the writes | A standby would need a second redo. A piece that history has overwritten in part is never whole on the disk, so it could not be checked |
| In memory, during the comparison | Chosen. No caller changes. The differing blocks are asked for twice, and those that history has overwritten once. `moved_bytes` does not count the check's |

With 120 scattered pages in 96 MiB, an old disk moves 987,136 bytes, and the store sends 1.7% of the volume. An identical disk moves none, and the store sends 0.8%.
The price is in packs without block sums, such as those of 4 KiB writes or of data that shrinks very well: one change fetches all that the moment has of the pack. A pack that differs is also read from the disk twice. Neither was timed. `comparison.cc` grew from 281 lines to 376.

### The odds that this left

In a pack that is seen to differ, a wrong block needs two chance matches: under 1 in 10¹² for 10 GB of changes.
But a pack in which all matches is kept on one checksum for each piece, or an identical disk would download all that has no block sums. So if just one piece of a pack has changed, it is missed once in four billion times.
What is left of an overwritten piece with no block sums is fetched unseen, so a change there does not mark its pack either.

| Packs with just one changed piece | A restore keeps wrong bytes |
| --- | --- |
| 1,000 | 1 in 4,300,000 |
| 16,384: every pack of a terabyte, at 64 MiB each | 1 in 260,000 |
| A million: every pack of a terabyte, at 1 MiB each | 1 in 4,100 |

These were worked out, not seen. 10 GB of changes spread evenly over a terabyte put 150 in each pack of 64 MiB, and so take next to no chance.

## 64 bits for every byte that is kept

A test with a real collision showed it: the only changed page of a pack stayed on the disk. The rule is now that **a byte is kept only once 64 bits of checksums that cover it have matched**, whatever its neighbours do.

| Option | Verdict |
| --- | --- |
| Only what is stored: a piece's 32 bits and its block's 32 | It is the rule for older packs. A page of 4 KiB has one sum, and most of a database's packs have no block sums, so an identical disk would download all of those |
| One long sum for each frame or pack | Next to free, but one overwritten page makes it useless |
| 64 bits in the timeline | Merges would upload them again and again, and every extent in memory would grow |
| The upper half of each XXH3-64, in the pack | Chosen. The reducer computed it already, and threw it away. It is 4 bytes for each piece, and for each block that has a sum |
| 128 bits | Three times those bytes, so about 10% of PostgreSQL's ratio by the figure below. With 64, a terabyte of changed blocks keeps a wrong one in one restore of 70 billion |
| A section of their own | Short reads would not fetch the halves that they do not use. But it needs a second request, cache and path through hollowing. A flag in the directory keeps short reads from fetching sums that have no blocks |

`reducer-bench` on a new capture of `pg`, 869 MB in 78,561 writes, gave a ratio of 46.22 before and 44.72 after: 3.2% less, in one run each, at the same 195 MB for each second of CPU.
We had guessed 1 to 2%. The pieces' halves are 1.7%, and the rest is their places and the blocks' halves. No other stream was measured. By arithmetic, long writes that shrink 6.5 times lose 0.6%.

The disk is still read once: the upper half that was found there rides through the sorter in unused bits of the extent. Every pack's sums are now fetched, also for an identical disk.
Mending in memory, and the notion of a pack that differs, are gone. The price in older packs is that a piece which differs anywhere is fetched whole.
XXH3 has no key, so this is exact against chance, and not against bytes that were made to collide.
