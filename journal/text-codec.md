# A codec for text

## The problem

In a burst the uplink binds, and [70% of it is new text](burst-roofline.md), so more cores bought nothing. The sorted text of 0.2.0 was a quarter smaller than zstd, but took 100 ns a byte with its reading back, waited for 30 s of lag, and made a restore eight times slower.
With 12 cores and 36 MB/s both full, work must save 3 MB for a CPU second. Whatever saves less is still worth the cores that would be idle.

We tuned on 4 MiB each of generated logs, Redis commands and CSV, of source code and of Debian's list of packages. The machine's load was 70 to 280, so its times are good only beside each other. Sizes are exact.

## The result

Stored bytes for each byte, and nanoseconds to store and to read it, from one pass at a load of 80. The first three columns are every twelfth frame of text that the reducer built from a capture that no tuning saw: 41, 28 and 13 MB.

| | Logs | Redis | LevelDB | Source | Packages | CSV | JSON schemas | HTML |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| zstd 4 | .235 (8, 1.5) | .272 (11, 1.9) | .308 (13, 2.1) | .191 | .227 | .331 | .114 | .120 |
| zstd 6 | .216 (14, 1.4) | .255 (19, 1.4) | .294 (21, 2.2) | .168 | .210 | .307 | .093 | .104 |
| bzip2 | .182 (83, 54) | .232 (81, 72) | .273 (86, 99) | .151 | .178 | .245 | .077 | .091 |
| The old sorted text | .163 (67, 28) | .208 (72, 30) | .245 (68, 33) | .140 | .167 | .225 | .068 | .078 |
| **Phrases, zstd 4** | .196 (8, 1.2) | .243 (11, 1.5) | .288 (16, 3.3) | .171 | .182 | .308 | .089 | .104 |
| **Phrases, zstd 6** | .186 (11, 1.1) | .231 (13, 1.3) | .275 (16, 2.1) | .159 | .173 | .295 | .080 | .096 |
| **Phrases, sorted** | .158 (26, 6.6) | .201 (31, 7.7) | .239 (41, 9.2) | .138 | .157 | .233 | .067 | .078 |

So phrases cost nothing, since zstd then has half as many bytes. Sorting them saves 1.1 to 1.4 MB for a CPU second, with its reading back. It is the last thing that cores should be spent on, and the first to go.

## Each step by itself

| Step | Logs | Redis | Source | Packages | Bytes left to sort, of the logs' |
| --- | --- | --- | --- | --- | --- |
| The old sorted text | .1648 | .2012 | .1403 | .1670 | 1 |
| Ids set aside | .1583 | .1947 | .1403 | .1566 | 0.95 |
| Then repeats of 32 bytes predicted from their context (LZP). Not kept | .1615 | .1957 | .1417 | .1626 | 0.63 |
| The same from 12 bytes on. Not kept | .1663 | .2004 | .1515 | .1675 | 0.45 |
| **Or pairs of bytes, named in six rounds** | .1578 | .1935 | .1386 | .1557 | 0.42 |
| Five rounds on samples, rare bytes aside, the new coder, and codes in the order of their names | .1618 | .1975 | .1420 | .1583 | 0.43 |
| **Codes in the order of their phrases** | .1593 | .1943 | .1378 | .1568 | 0.43 |

- We expected pairs to trade size for speed, as LZP does. They lose nothing. Four other scores for a pair were within 1% of its count. Three rounds leave up to 13% more codes, and seven 3% fewer.
- Setting ids aside also helps data that the benchmark lacks: the list of packages, by its digests, and a generated log with UUIDs. We feared for ids that recur, such as a container's. Leaving one in the text from its 5th time on made that log 15% larger, and from its 17th 3% smaller, with three times the codes. So all go aside, where zstd finds the repeats.
- A byte is rare at one in 16,384. One in 1,000 frees more names, and costs 1 to 3%.
- Frames of 1 MiB instead of 4 are 9 to 10% larger when sorted, and 3 to 4% with zstd. So the sort cannot be made to fit a core's own cache.

## Coding the runs

The old coder spent about three nibbles on a run, each with two sets of odds and a division. These are ideal sizes, in KB, for the logs' codes:

| Model | Ranks | Lengths | Both |
| --- | --- | --- | --- |
| The old coder | | | 532 |
| Each run's byte in two nibbles, with no list of recent ones | 395 | | |
| Classes, with two sets of odds that learn at each number | 394 | 137 | 531 |
| With one set | 394 | | |
| Classes, with stored odds | 402 | 139 | 541 |

The second set was worth nothing, and learning 2%. So there is one set, which is brought up to date every 256 numbers: no odds are stored, none can be malformed, and a reader finds a class in a table. Periods of 128 or 512, and 12 bits of slots, changed the size by at most 0.3%.

## Sorting

Debian ships only libdivsufsort, which was most of the old codec's time. Ours is induced sorting, whose time is linear for any input. Each entry carries the byte before it, so the finished array is the transform. These are nanoseconds for each byte of text, on a machine that ran nothing else of ours, in three runs:

| | Logs | Redis |
| --- | --- | --- |
| zstd 6, to compare | 12 to 15 | 11 to 16 |
| Finding phrases | 4.2 | 4.3 |
| The sort, with scans that have no branch and write what is unwanted to a spare slot | 22 | 28 to 30 |
| **The sort, with scans that first pick a block's entries** | 16 | 22 to 23 |
| Coding the runs | 6.7 | 8.3 |
| Decoding and unsorting | 5.4 | 8.3 |
| Spelling out | 0.9 | 1.1 |

Twelve at once were about as fast each. Our roofline, by counting instructions and trips to memory, was 13 to store and 4 to read, and we are at twice that. Four fifths of the sort go into ordering a third of the suffixes. Untried: names of 12 bits, which might leave a third fewer codes.
A sort by four or five codes alone was only reasoned. It is quicker to do and slower to undo, and every frame is undone at least once.

## When to sort

A dial that moves every 2 s [swung, and idled the link](burst-roofline.md). So each frame asks how long the uplink will take for the packs that wait. Sorting drains that queue, and so stops by itself just before the link would idle.
While it does, the dial counts the uplink as full. Otherwise it would see full cores and a short queue, and give up better work to make room for sorting.

A node that keeps up sorts too, if that delays a pack by under a second. The bytes are then stored, and paid for, for years. Its price is the restore's CPU, below.

Nothing asks whether the build has a sanitizer, or how busy the machine is. A node times its sorts by the runtime's clock, waits for a core included, and expects the same of the next. In the simulator that clock is simulated, so the choice repeats.

## The restore that was eight times slower

A rewritten Redis file copies its rows from nearly every frame of the log before it. Each round of a restore looked for those frames in scratch, found none yet, and queued for a turn to open each. By a round's turn, the frame had left memory again, and nobody looked at scratch a second time. So it was opened once for each round. With zstd that had hardly shown.

Now all who wait for a frame share one turn, which also helps readers that have no scratch. Text that three wait for goes to scratch at its first opening. One Redis volume of 375 MB, after 1,166 MB of writes, restored twice each and compared:

| Stored | Ratio | Read by | CPU seconds: user, system |
| --- | --- | --- | --- |
| zstd 6 | 7.1 | The old reader | 4.1, 1.9 and 4.2, 2.0 |
| | | The new one | 3.2, 2.0 and 3.4, 1.9 |
| All text sorted | 8.4 | The new one | 8.4, 3.5 and 8.9, 3.5, at twice the load |
| The trial, with 61% sorted, on another capture | | The old one | Over 370 |

So a volume of nothing but sorted text takes twice the CPU to restore. Wall times on that machine meant nothing.

## Pages

We took nine printable bytes in ten to rule out a database's pages. It does for pgbench, of whose frames none counted as text. But MariaDB's rows of long text are 94% printable, as LevelDB's are. The 33 frames of its first copy counted as text, and each would have taken 50 ms to open instead of 8.
The shape of writes does not tell, since InnoDB writes its pages first in long batches. A header does: of the blocks with text in their middle, 22 to 34% begin with binary bytes in MariaDB's stream, and about 7% in LevelDB's. The limit is an eighth. Then none of MariaDB's frames was text, and Redis and LevelDB kept all of theirs. Pages forgo 15% by that.

## Mistakes

A UUID's later groups are taken after a dash, which the search passed over. In a text with hardly any dashes, that byte's value had been given to a phrase. The first test with an odd text found it, and reading back caught it before the test did.
A second decoder, written by a model from [the format's page](../docs/format/text.md), read both forms.
