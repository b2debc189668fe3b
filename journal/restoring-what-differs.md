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
| Trust no match in a pack that differs almost everywhere | Chosen. It covers a disk of other data, and all that was written since an old disk's time, which lies in new packs. It fetches at most a sixteenth more |

What is left is a lone change among pieces that are the same, which is missed once in four billion such changes. `--full` avoids even that.

### The odds for a whole restore

"Once in four billion" is for one change, and a restore has many. The rule above drops a pack's matches only if over 94% of it differs, so every change in any other pack takes that chance.

| Changed blocks of 4 KiB, among others that are the same | A restore keeps a wrong one |
| --- | --- |
| 100 MB, as a lost site's unshipped writes | 1 in 180,000 |
| 10 GB, as in taking 1% of a terabyte back | 1 in 1,800 |
| 100 GB | 1 in 180 |

A download is checked by a tag of 128 bits before its checksum, so a full restore takes no such chance. A splitter's comparison has the same 32 bits.

Nothing longer is stored about the hosts' bytes: the tags are of what was compressed and encrypted, and hooks are samples. But a piece with block sums has two checksums, and we used only one.

| Case | Now |
| --- | --- |
| A page of up to 16 KiB matches, in a pack that differs elsewhere | Its blocks must match too, which makes 64 bits. It costs that pack's sums, and a second read of those pages |
| A longer piece differs, and all its blocks match | It is fetched. Before, we kept a piece that we knew to differ |
| A block matches by chance beside one that differs, or has only one checksum | Open: `KnownIssue.AChanceMatchBesideAChangedBlockIsKept`. So the table still holds for a volume's first copy, whose pieces are long |

That is no limit of every design. Checking each whole piece again after its blocks are written would close most of it, and a second `restore --onto` now does just that. Longer sums would close the rest, for new history.
