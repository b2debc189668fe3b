# `gc` took minutes under faults

Found by the models that develop Varve, by a model in the first check of 0.2.0, and by a model tester that checked a record of requests against the promises. **State:** fixed in part.

## How it showed

`gc` of a small store took over 200 s in some long checks under faults, and once 309 s.

## Cause

We reproduced it in the simulated world: a group with ten seconds of retention, a store with 50 to 300 ms of latency, and a node killed or paused every 5 to 10 s. A collection that takes 8 s then took up to 89 s, and half of that was spent waiting for the turn. Three things added up each time that the collecting node failed:

- Its turn took 8 s to lapse.
- On the next node a routine collection was already waiting for that turn, and the order queued behind it. So it also waited for a whole routine collection, in which the next fault could strike.
- A node that came back from a pause went on without its turn, and [overtook](gc-fails-when-a-paused-node-overtakes-it.md) the order, which began again.

## Options

| Option | Verdict |
| --- | --- |
| Take the turn from a node that answers no ping | Two nodes that reach only etcd would take it from each other for ever |
| Cancel a routine collection for an order | Frequent orders would [turn the scrub off](regular-gc-turns-scrub-off.md) again |
| Hand a collection's marks to the next node | A new format, for what the ledger already does on a large store |
| **An order takes a silent node's turn after 3 s, routine collections never queue, and a node that has lost its turn stops** | Built (`node/collect/turn.h`) |

Routine collections still wait 8 s, so an order comes first. Over 120 orders under those faults:

| | Mean | Longest | Waiting for the turn, mean |
| --- | --- | --- | --- |
| Before | 20 s | 89 s | 10 s |
| After | 15 s | 51 s | 4 s |
| No faults | 8 s | 13 s | 2 s |

The three changes were measured only together. What is left is the work that a failed node had done: a fault that hits the collecting node costs about 5 s and that work, so `gc` ends only once one node lasts for one collection.

## Tests and cost

`Promptness.AnOrderedCollectionGoesOnElsewhereSoonAfterItsNodeFails` allows 7.5 s from the fault to the next node's first step. It took 9 to 20 s before. `ANodeThatHasLostItsTurnStopsItsWork` is the other.
Two older tests had leant on the 8 s: one for a bookmark to ship, and one for a woken collector to run on. A turn is now renewed each second instead of every two. A collection whose node cannot renew for 3 s while an order waits is lost.

`KnownIssue.GcTakesMinutesUnderFaults` shows what is left, and is expected to fail. With the collecting node killed after each 3 s of work, `gc` has not ended in three minutes.

## Late listings

At `1999746d`, seed 1418 of 2,000 failed because its last `gc` took over two minutes. We suspected thinning's last look, but that had nothing to read.
The job waited 19 s for a routine collection, and its first round took 56 s, with a hollowing whose listing was 30 s late. The limit came in its second round.

An independent check at `66565bc5` also gave up on a `gc` after 200 s, on a very busy machine. The store had been cut off for about a minute of them.

That wait is gone where the store can copy into a part: [two copies into one upload](../upkeep.md#letting-the-store-read) prove what the listing did. Not waiting for the deletion was simpler, but `gc` would then return before the space was free.
`InPlace.ACollectionWaitsForNoListing` has listings that are an hour late, and `test_collection_runs_by_itself...` is back to its 60 s. A store with late listings and no such copies still waits.

On such a store, two more seeds ran out of their two minutes. An ordered collection that met packs in the midst of hollowing ran a whole second round. It now lets them end first, which mended one of the two.
Seed 180 at `afd72f6f` still fails: its order waits 48 s for a routine collection, 30 s for that one's listing, and 30 s for its own. Taking the turn from a routine collection would mend that, but could starve scrubbing and healing, and was not built.

The independent check at `021ccebb` again gave up on a `gc`, amid its faults and on a busy machine, though that store has the copies. The job had swept once, and was marking again. So the listing was not the only cause.

## Two more causes

Seeds 4769 and 9375 ran out of their two minutes at `3c9451b1`. The judge was right in both.

| Seed | Where the time went | Now |
| --- | --- | --- |
| 4769 | 122 s in thinning's last look, of a store of 15 MB | [A look downloads each frame once](../upkeep.md#a-look-that-downloaded-the-store-900-times) |
| 9375 | 63 s to prove that eight absent bases were not needed, and then the second mark began that again. `Taint` asked for a pack's directory before it looked at what it knew, one piece at a time, and the cache was too small for them all | It looks first. That proof takes 24 s |

Each seed passes at that commit with only its own change. The second mark still repeats the whole proof.
