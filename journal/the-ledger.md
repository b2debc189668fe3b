# Collecting what changed

## The problem

The first collector read all history, and the directory of every needed pack, each time: 1.5 requests for each object, or five hours at 12 million packs. One node hollowed, within 8% of the
uplink and 2,000 packs a collection. At 30 MB/s of skewed writes the store held 2.4 times its need, and rising. Today's figures are in [the manual](../docs/performance.md#collection).

## Designs

Only the last was built, so the others are reasoned about and not measured.

| Design | For | Against |
| --- | --- | --- |
| Live counts, which commits raise and thinning lowers | No walk at all | Thinning must then read what it drops, and each commit must change shared counts exactly once, through crashes. A count that is too low deletes the only copy, so a proof is needed anyway, and that is the whole cost |
| Generations by age: copy what survives a boundary into new packs | Old packs go whole, objects stay few, and chains are cut | Every timeline that names a moved piece must be rewritten, or a table of forwardings kept for ever. Dedup and deltas cross generations, so deleting one still needs a proof. All that survives is uploaded again, even from full packs |
| **Store the walk** | Closed spans never change and retention only shrinks, so an old result is still safe. Counts fall out of it, and only choose what to examine | The table and the sheets' summaries are still read whole, at about 25 bytes for each pack. Old history is freed up to 3% late |

The third needed no new stored truth: any part of the ledger may be lost, and a bucket from 0.1.0 simply has none. With nothing to free, 12,000 packs went from 1.5 requests an object to 0.014.

Packs are merged without moving a piece. Refresh already has splitters send the live bytes of empty frames again, so it also takes the remnants of hollowed packs. That costs nothing in
formats, but it does not help data that only old points or live deltas need, or data that does not compress.

Adding the ledger to `models/collection.pml` took it past 3 GB of states. `models/ledger.pml` takes the fences as given, and needs under a million.

## Keeping the link busy

Skewed writes at 150 MB/s, which need 8.0 GB, after 11 to 16 minutes. One run each:

| | Stored | A collection took |
| --- | --- | --- |
| 16 MiB of packs in hand, one thread | 19.6 GB, and rising | 14 to 20 s, on even writes |
| 64 MiB, two threads | 12.7 GB | 22 s |
| 160 MiB, and copies followed in waves (below) | 16.5 GB, and rising | 26 to 111 s |
| 96 MiB, and only eight frames queued for those threads | 14.2 GB, and rising | 25 to 60 s |
| **Copies followed on the ordinary threads, in larger waves** | 12.1 GB, and 12.5 later | 14 to 24 s |

We first guessed that the one thread was the limit. It was a quarter busy: two packs in hand, each waiting for half a dozen round trips, were. Then we guessed that more in hand would be better still.
But each wave of a collection waited behind every frame that was queued for hollowing, and a slow collection costs more than slow hollowing: 38 MB expire each second.

Uploads stayed near 63 of 100 MB/s in all of the last four. On a link of 24 MB/s hollowing fell behind over 40 minutes, and caught up within a minute once the writes stopped. Our suspect is the rule that
rewriting waits for 5 s after any batch has waited for the link, though lag was 12 s against a target of 30. It now [yields by lag](dead-bases.md#skewed-writes).

Hollowing at 85% in place of 75%, and collecting without a pause, were reckoned at 5 and 2 points. The first was [tried later](dead-bases.md#skewed-writes). Refresh costs 15 to 20, and is what keeps the number of objects near level.

## A database's deltas

We expected deltas to be the easy case, as they are small. PostgreSQL at 100 MB/s uploads 6 MB/s, and in this short retention every pack copies from the few minutes before it, so every pack is a candidate or leans on one.

| Following copies | Fetched, over what is stored | Speed | Collections |
| --- | --- | --- | --- |
| On one node, a base deeper at a time (`1153945`) | 2.5 to 4.3 times | 18 to 27 MB/s | 3 and 4 minutes, at 1 to 2 GB |
| A writer's packs on each node, newest first (`7c1f41f`) | 2.5 times | 30 MB/s | 3, 5 and over 8 minutes; next to nothing freed in 17 |
| And nothing that was followed is followed again (`13e9c27`) | 1.1 to 1.7 times | 24 to 37 MB/s | 1.5 to 7 minutes |

The profile is flat: decoding steps, marking cells, and the page faults of large vectors. The move to the ordinary threads came too late to be run on this load.

Speed is not the main loss. A run of a tenth the size, on a link that did not bind, still held about 2.4 times what the same points take when they are stored afresh. Our reading is that a page's version copies from
the one before, up to four deep, so with three rewrites between two points nearly every version stays. The depth bounds a chain, and nothing shortens it. A cure would store a retained version against the retained one before it, when
the ones between expire. That gives a pack a new base, which the table's reach rules out today. Not built. [We later counted](dead-bases.md), and found this reading a third right.

## What broke

- A collector that died between its sweep and saving the ledger left sheets that named swept packs. "An old ledger only says too much" was true of safety, but the next collection took those packs for lost, and under a pin
  failed for good. The simulator found it in seed 23467, and the model could not, as it knows no damage. New sheets are now saved before the sweep.
- Two planted bugs were missed at first: a sheet made again under a pin, and one kept after a hole. The test of pins had no retained point, so no sheet was made in it at all.
