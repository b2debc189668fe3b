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

## What that design costs

We built the simplest rule that leaves nothing over: no commit is decided until each of its bases has been read since its writes were saved (`watch_every_commit`). It is `store.verify_bases`, and a quarter of the simulator's nodes have it.

`-m bench.bases` fills a volume of 512 MiB, which is 134 MB in the store, and then changes 64 bytes in random pages at 0.95 MB/s. Each row is one run of 45 s, on a machine that other work overloaded.

| `verify_bases` | The store verifies in place | Requests a second | MB/s up | MB/s down | MB/s that the store reads |
| --- | --- | --- | --- | --- | --- |
| Off | Yes | 7.7 | 0.009 | 0 | 2.9, which is one pass, and the next is in six hours |
| On | Yes | 8.7 | 0.009 | 0.001 | 8.6 |
| Off | No | 7.0 | 0.010 | 0.37, nearly all of it the first allowance | 0.37 |
| On | No | 8.0 | 0.009 | 8.7 | 8.7 |

We had guessed that the requests would be the price. It is the reading: random pages lean on every pack, so each commit reads the whole database, 900 times what it uploads. Downloaded at the default prices, that is about 2,000 a month for a volume whose storage costs under 0.01. It grows with the data: a database of 10 GB in the store would need 670 MB/s.

The reader's design spreads one pass over more writes, by holding them in the journals. That has a floor. Let W be the stored size of the bases in use, and H the bytes of writes that a journal can hold back. A design that loses no such write must read each base after the write, and keep the write until then. So it reads W for each H that hosts write. These figures are worked out, for W = 10 GB and 10 MB/s of writes, which upload about 0.4 MB/s:

| A pass | MB/s read | If downloaded, a month |
| --- | --- | --- |
| For each commit | 670 | 156,000 |
| Every five minutes, as the reader proposed | 33 | 7,800 |
| For each half of the default journal, which halves the outage that it can bear | 2.9 | 680 |
| Every six hours, as now | 0.46, or at most 0.016 by downloading | 4 |

Amazon may refuse to copy a range of an object of up to 5 MiB, so downloading is no rare case.

| Other option | Why not |
| --- | --- |
| Hold the release, and store the leaning packs again if a base is rotten | The floor above. A database leans on each pack in each commit, so one rotten pack has the whole hold uploaded again. And those moments still need the other pages of the rotten frame, so they stay spoiled |
| Lean only on bases that are worth a verdict | A page saves about 3 KB, and a verdict costs as much as storing 235 KB for a month. Databases would lose their deltas |
| Verify afresh only in commits that have few bases | It narrows the row again, at two more requests for each base |

So the rule is off by default, and the row stays. No design closes it without reading, or downloading, several times what the cluster uploads.

`RottenBase.SpoilsNoLaterWriteIfEveryCommitVerifiesItsBases` is the known issue's test with the rule on, for a rotten base and a deleted one, on both kinds of store.

## Checked by a model reader: the floor

**The floor holds only for designs that keep the write.** One can keep the base instead. The leader has its bytes, or it could make no difference from them.

Let two nodes keep each base that a commit has leaned on, until a later verdict finds it sound, and store it again if it is rotten. That takes at most W of disk on each, however much hosts write, so H drops out, and a pass every six hours or every week is enough.
It mends the earlier moments on that base too. As with the held writes, the store alone lacks them until the verdict.

So "no design closes it without reading several times what the cluster uploads" is not shown. The price is disk, and a second copy of the bases in use. This is reasoned, and the row stays.

## What keeping the bases would cost

We had hoped that W is small, since the disk cache holds only what is likely to come back. So we counted it, in `reducer-bench` on 6.0 GB of the burst's mix, which leaves about 2.3 GB on the volumes. Each row is one run.
A pack counts as in use from its upload until the last batch that leans on it. No node can know that moment, so these are floors.

| Disk cache | All packs | Those that a later batch leans on | The most in use at once |
| --- | --- | --- | --- |
| 157 MB, a fifteenth | 1,001 MB | 975 MB | 723 MB |
| All of the data | 786 MB | 779 MB | 779 MB |

So W is three quarters of all that was uploaded, and 4.6 times the disk cache. One row in a slice keeps a whole pack in use, and that pack keeps its own bases. Two copies take nine times the cache, or three fifths of the data itself.

| Who pays | Price |
| --- | --- |
| More flash | By that proportion, 9 TB beside a node's 1 TB, and every pack crosses the local network once more. The appliances would hold most of the estate, which is what the store is for |
| The same flash, of which slices get a tenth | The ratio falls from 6.20 to 3.64, as measured with a cache of 16 MiB. With a quarter it is 4.02, and with half 4.95. The burst needs 7.5 |
| Keep only the frames that were used | Less than W, but it cannot be stored again as that pack. Each leaning pack would have to be rebuilt, and the moments stay spoiled by the base's other frames |

And it would not close the row. Until the next verdict the store alone still lacks those writes, which is what the test asks of a shipped write, and what counts once the site is lost.

Parity inside each pack was weighed too. For 2 or 3% more uploads it would let readers mend a small rot from the store alone. It does nothing for a pack that is cut short, overwritten or deleted, so the row would stay.

What is left is the choice that a site has already: the upload cache keeps the newest bases on one node, and a check puts a rotten one back from there. A mirror keeps all of them, on storage that is as cheap as the store's. `store.verify_bases` closes the row for those who can pay for the reading.
So the default stays as it is.
