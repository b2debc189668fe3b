# Write intents: what a host syncs before its primary gets a write

## The problem

Three known issues could each be closed at a price in every write. Nobody had timed those prices.

| Issue | What would close it |
| --- | --- |
| [A lost write leaves a hole](bugs/overwritten-lost-write-leaves-a-hole.md) | The host's state directory knows of a write before the primary does |
| [A recent clone becomes `latest`](which-disk.md#what-is-left) | The log knows that the primary has a write before the application does |
| [An unseen writer](bugs/recopy-hides-an-outside-write.md) | Each range is read before it is overwritten |

## The prices

Commit 15277e9a has each behind a switch. They do the work of the design, and use none of its results. Settings took turns of 40 ms in one lab, 24 times each, in a random order.
The primary, the state directory and three journals shared one virtual disk, **which other work used too**, as it did the other cores. A difference under a tenth means little.

| Writes of 8 KiB a second | One writer, with flushes | Eight | Depth 32 |
| --- | --- | --- | --- |
| None of them | 596 | 4,138 | 9,947 |
| The host syncs after the log's answer, before the primary | 510 | 3,069 | 7,936 |
| Beside the primary's write. That covers only acknowledged writes | 518 | 3,596 | 9,632 |
| **Beside the log's round trip** | 642 | 3,671 | 10,055 |
| A second round trip before each answer | 394 | 2,678 | 6,986 |
| A report after each batch, for which no answer waits. That only narrows the clone's window | 638 | 3,758 | 9,052 |
| A direct read of each range first, one at a time | 521 | 2,983 | 4,548 |

The clone's cure has no form that adds no wait: what the log must know becomes true only with the primary's sync, and the answer must follow it. It costs a third, and is not built.
The reads cost an eighth to a quarter of commits before any checksum is stored or looked up. Reading a batch together would help only the deep queue. Not built either.

## The design

Our first guess was to sync the write's number alone, or to reserve numbers ahead. Neither works. A number that is synced before the log has answered also outlasts an honest power cut, which must open no gap.
So an intent has the write's range, and each list has the last acknowledged write.

| At a start, under slight doubt, the log ends | What happens |
| --- | --- |
| Before the acknowledged write | It has lost saved writes: a gap and a full copy, as for the tally |
| Before a listed write | The primary may have it or not. History follows the primary in that range, before the volume is served. That needs no store |
| After all of them | Nothing is read |

Following erases the trace of a loss, so those ranges' checksums are kept first, as an overwrite's are. The recheck then still turns a lost write into a gap.

At first every such range was followed. A model tester let a large trim wait for nodes that were down, and killed the host. The start then sent all 418 MB that had never been trimmed, and with small journals and no store it served nothing.
So a start follows at most 16 MiB, the smallest ranges first. A lost change beyond that is left to the recheck, as all were before, and can still leave a hole.

Ranges can be reserved, though numbers cannot. After eight sequential writes a list has the next 4 MiB too, so a database's log needs one sync for about 500 pages.

A state directory that fails holds up no write, and one that hangs does so for a second. To stop an application for the sake of so rare a fault would be the worse bargain.

## What it costs

The finished lists, before the reservation was added, in 45 turns each. The machine was far busier than above.

| Writes a second | Without | With | The splitter's CPU for each, µs |
| --- | --- | --- | --- |
| One writer, scattered | 249 | 197, with a median 3% longer | 556 and 700 |
| Eight | 1,619 | 1,504 | 160 and 190 |
| Depth 32 | 5,724 | 5,467 | 44 and 50 |
| Skewed, four volumes | 10,414 | 9,953 | 43 and 49 |
| Twelve volumes, each with a pause of 2 ms between writes | 1,781 | 1,704 | 288 and 323 |

Later, with the reservation, in a quieter spell, and 24 or 30 turns of 100 ms:

| Writes a second | Without | With | Both again, while the loops [poll](commit-roofline.md#polling-while-a-host-commits) |
| --- | --- | --- | --- |
| One writer, scattered | 785 | 782 | 1,194 and 1,154 |
| One writer, sequential | 711 | 700 | 1,052 and 1,078 |
| Eight, scattered | 4,137 | 3,827 | 5,021 and 4,560 |
| Twelve volumes | 2,747, with a median of 2.0 ms | 2,606, and 2.3 ms | |

A state directory that syncs more slowly than the journals now sets the pace of scattered writes. On a disk that the journals share, intents add [about 1.4 ms at 600 MB/s](commit-roofline.md#what-the-slowest-1-wait-for).
It adds about 190 lines.
