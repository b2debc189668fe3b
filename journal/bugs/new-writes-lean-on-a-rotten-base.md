# New writes lean on a rotten base

**Found by** a model, by reading its own [fix](base-whose-check-fails-counts-as-seen.md). **State:** fixed in part.

## How it showed

A pack rots in its middle. New writes are stored as differences from it, since a base is checked only by its last byte. They count as shipped, but cannot be restored.

## Cause

A base is looked for once, by its last byte, and is not read again while a node has it cached.

## The fix

A base is verified when a commit first leans on it, and again every six hours while commits do (`node/ship/base_watch.cc`). A rotten one is condemned, so the commit is made again without it, and a check begins at once.

| Option | |
| --- | --- |
| Verify every base for each commit | A database's commit leans on hundreds of packs. Rot a moment later spoils the same writes |
| Download each base once | As many bytes down as up, on a link that restores need |
| Every hour | A full disk cache names about 15,000 packs. By our estimate that doubles a cluster's requests |
| **The store verifies it in place, every six hours. Where it cannot, 16 KiB a second are downloaded** | Built |

It begins while the commit's timeline is stored, and the commit waits 5 s for it at most. A leader whose predecessor did not live to ship does not wait.

## What is left

A base that rots between two verdicts, or that finds no turn: 32 are verified at a time, and a store that cannot verify in place gets only that share of downloads.

## Tests and cost

`RottenBase.*`, and the case. `KnownIssue.NewWritesLeanOnABaseThatRotsAfterItsVerdict` shows what is left. Two requests for each base and two for each commit that has a new one, and up to three more round trips in that commit.

## Why no design could mend the rest

A write that is stored as a difference, or as a match, has its base in one copy, in the store. That is what deduplication is. Take any design, and its last read of that base before the journals release the write. In one history the base rots just after that read, and in the other never. Every answer is the same in both, so both release the write, and in the first no copy of it is left.

Reading more often only moves that last read. It does not move the harm, since a base that rots a minute after the release spoils the same write. Even verifying every base for every commit spares only the writes that come between the rot and its discovery, and all earlier ones on that base are lost alike. So this is the limit "The store destroys an object that no node still has". The six hours say how soon it is found, and only a second copy, such as a mirror, outlasts it.

## Checked by a model reader

**The proof is true of another case, so the row stays.** A base that rots after a design's last read is the limit "The store destroys an object", and nothing need be added there.

In the row the base rots first, and the write comes up to six hours later. The store then shows the rot to whoever asks, a node has the base in its cache, and two journals have the write. So the histories can be told apart while every byte is still there.
That earlier writes on the same base are lost anyway does not excuse the later ones: each is reported as shipped, and was never restorable.

A design that mends it: release a write from the journals only once each of its bases has been verified after that write was saved. One verdict serves all the commits before it, so a pass every few minutes would do, and a rotten base has those commits made again.
Where the store cannot verify in place, it reads the ranges that were used. That costs requests and room in the journals, which is a price and no proof.
