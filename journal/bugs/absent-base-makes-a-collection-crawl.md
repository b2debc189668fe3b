# An absent base made a collection crawl

**Found by** the simulator: seeds 1662, 3534 and 13238, in which a collection took over two minutes with no fault left. **State:** fixed.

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

## The second cause

Seeds 7310 and 20352 at `6edc5e47` still failed: `gc` did not end within two minutes of the packs' return. This time it was the trace. With a line logged at each step, seed 7310 showed:

| Step | Seconds |
| --- | --- |
| The trace of the candidates | 34 |
| The exact trace for the absent bases | 33 |
| Reading the pieces without them | 13 |
| The last two again, for the second mark | Cut off |

Each node made only 20 requests a second. A trace is cut into shares, at most one writer's packs each, and a node took one share at a time, for two or three round trips. The simulator's shares have two packs.
Real ones have up to 1,024, but each restart of a node adds a writer, and so a share however few its packs.

A node's memory for tracing now has eight slots, and a small share takes only some. To replay the seeds we switched the change on at the moment of the packs' return: the last `gc` then took 68 s and 60 s, and both passed.
`Trace.TakesNoRoundTripsForEachWriter` shows it. Larger shares in the simulator would have passed too, and mended nothing.
