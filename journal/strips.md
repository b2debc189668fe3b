# Frames that can be read in part

## The problem

Two goals failed for one reason: the store gives a frame of about a megabyte for each wanted page.

- Undoing a scattered change of 1% fetched 102% of a full restore, unless a node still had the uploads. The goal is 5%.
- An aged volume of incompressible data fetched 6.7 times its size. The goal is 3, and [refreshing](getting-data-back.md#an-aged-volume)
  such data would cost more uplink than it is allowed.

## What cutting a frame costs

This was tried offline, on 4 MiB of a first copy. zstd compressed each part alone, or with the frame's first part as a dictionary. More stored bytes:

| Parts of | pg | pgtext | maria | The lab's rows | Random |
| --- | --- | --- | --- | --- | --- |
| 16 KiB | 55% | 36% | 28% | 20% | 0.2% |
| 16 KiB, with a dictionary | 27% | 14% | 21% | 0.6% | 0.2% |
| 32 KiB, with a dictionary | 14% | 9% | 16% | 0 | 0.1% |

By arithmetic only 16 KiB meets 5%. We first rejected the whole idea: cutting everywhere costs the number that matters most, and cutting
only where it is free helps no plain database. That overlooked whom it does help. Encrypted volumes, and databases that compress or
encrypt their own pages, are the data that nothing else could help, and for them it also ends the ageing, with no uplink at all.

So a frame is cut only if a sample of 128 KiB grows by under 3%, and its other strips are about as long as the first. At 2%, one frame
of rows in twenty was refused by chance, and each such frame is fetched whole. Of the six real streams only `tree` changed, from 11.51 to 11.47.

| Sealing and opening 4 MiB frames at level 1 | Stored | CPU s/GB to seal | To open |
| --- | --- | --- | --- |
| Rows, whole | | 0.6 | 0.17 |
| In strips, with zstd's own parameters | +0.4% | 1.9 | 0.24 |
| **In strips, with a table of 1,024 entries and matches of 7** | +0.85% | 1.0 | 0.24 |
| Random, whole | | 0.3 | 0.17 |
| In strips | +0.13% | 0.6 | 0.20 |

We blamed the 1.9 on a Huffman table for each strip, but without Huffman coding it was no faster. Attaching the dictionary, or giving it
as a prefix, gained less than the small table did.

## Verifying a part of a piece

A first copy's pieces are 256 KiB, with one checksum, which is the only check from the host's bytes to the restored ones.

| Option | |
| --- | --- |
| Pieces of 16 KiB | Sixteen times the extents in the timeline, and in a restore's sort. Only reasoned |
| Trust the strips' own checksums | Wrong: a hollowed pack has zeros where a dead piece was, and a reader that had fallen behind retention would take them for data |
| **The head vouches for pieces** | The sealer rebuilds each long piece from the frame, and lists those that match the host's checksum. A hollowed piece drops out by itself |

A reader may get the head from one version of a pack and the strips from the next, so the frame that it copies from must vouch too.

## How much to skip

A request costs about as much time as 100 KiB of the link. Under uniform overwrites of 8 KiB, skipping only gaps over 96 KiB should
fetch 2.3 times the live size, in one request for each 14 live pages. It fetched 2.31 to 2.42 times, through eight turnovers.

In a frame of rows that rule would join half of a rollback's pages, so nothing is joined where under a twelfth of a frame is wanted.

## The first version missed

It read only the wanted frame in part, and fetched 11% of rows and 6.4% of random data. The benchmark rolls back several times, and
a rollback's writes are stored as copies from the old frames. So about one changed page in thirty led to a base, which was fetched whole. Once
the same code served bases too, it fetched 3.7% and 3.2%.

Counting until the rollback's own writes have been shipped gives 7 to 8%. The shipper finds that they are duplicates, and borrows whole
frames to compare them with, which is probably most of the difference. Borrowing in part was not tried.

Parts are not cached. A reader that goes through a volume by address would ask each frame for a little again and again, so `verify` and
large rollbacks fetch whole frames, and so does any reader once a frame has taken 24 requests.

## What is left

A plain database's frames are not cut, so its rollback needs a node's cache to meet the goal. The other ways were only reasoned:

- **Undo data** from the splitter works for any data, but reads the primary before each write and doubles what is journaled.
- **The live volume and the deltas** give back all of an old page but the bytes that changed. Those lie in the same frames as the rest.
- **Deltas stored backwards** as well would make the last change cheap to undo, for up to twice a database's uplink.
