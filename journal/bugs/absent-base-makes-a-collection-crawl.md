# An absent base made a collection crawl

**Found by** the simulator: seeds 1662, 3534 and 13238, in which a collection took over two minutes with no fault left. **State:** fixed in part.

## Cause

Before a collection calls an absent base lost, it [reads the pieces that may lean on it](pack-from-an-empty-store-is-needed.md). Swept bases come to that too, and each of a collection's two marks asks.
That check took one step after another: each timeline, each segment's pieces, and each pack's directory. So it cost a round trip or more for every pack of all history, which is minutes for the simulator's few dozen,
and would be hours for a large bucket. No garbage is freed meanwhile, and `varve gc` waits.

Our first guess was the trace, whose rounds also follow each other. It took under 10 s.

## The fix

It reads the same pieces as before, and gives the same verdict. These are the seconds of one check in seed 3534, with round trips of up to 300 ms:

| Step | The base is not needed | Many packs are away |
| --- | --- | --- |
| Before | 58 | 1.6 |
| Gather the pieces of all timelines, and read their packs' directories side by side | 33 | 29 to 39 |
| Read each piece once, and give the reader all of the memory that the directories do not use | 7 | |
| Remember that a directory is unreadable, and do not ask again for each piece | | 3 to 6 |

Not built: to skip the packs that the ledger says cannot lean on the base, or the pieces that the first mark has read. Both would save more, but they narrow a proof on which a deletion rests.

`check` also looks at directories one after another once it has found damage. Nothing waits for that but its caller, so it was left.

## Test and cost

`Dispensable.TheVerdictTakesNoRoundTripForEachPack` takes 20 s of simulated time without the fix, and allows 6. A base that really is lost is known a few seconds later, since up to 100,000 pieces are gathered before the first is read.

## What is left

Before the fix, about one seed in 5,000 failed so. At `b7d9ec53`, 7310 and 20352 of the first 24,000 still do. In both, packs are away for a while, each collection meanwhile takes about a minute, and `gc` does not end within two minutes of their return.
We have not traced which step is slow, nor shown that it ends. Only those seeds show it.
