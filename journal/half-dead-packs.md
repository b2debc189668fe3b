# Half-dead packs

## The problem

Random overwrites leave a little of every old pack alive, so deleting only dead packs frees almost nothing. Deltas make it worse: a
live frame names whole base frames, and those name others.

## Placing by lifetime, or rewriting

`bench.half_dead_packs` is a model, not a cluster: 400,000 blocks, with versions kept for half a turnover after they are replaced. A
block is expected to live as long as its last version did, and goes into one of four packs by that.

| Writes | Placed | Stored over needed, deleting only | With hollowing | Rewritten for each new byte |
| --- | --- | --- | --- | --- |
| Even | By arrival | 6.30 | 1.20 | 2.19 |
| | By lifetime | 5.55 | 1.19 | 2.18 |
| Half on 3% of the blocks | By arrival | 12.33 | 1.31 | 2.09 |
| | By lifetime | 9.84 | 1.24 | 1.78 |

Placement does not come near 1.3 by itself, and saves at most 15% of the rewriting. It would also part blocks that compress well
together. It was not built.

## How to rewrite

Moving live pieces into new packs means rewriting every timeline object that names them, and every delta that copies from them
(reasoned, not tried). But a piece names an offset in a pack's content, and a frame is a list of steps, one kind of which is "zeros".
So a pack can be stored again with its dead steps turned to zeros, and nothing else changes.

The first version (`ea98415`) wrote it over the same key, as any version holds all that is still needed. That broke the rule that no
key is written twice, which the simulator checks and a woken node relies on, so versions got keys of their own. The simulator then
found a version allotted twice, when a late PUT had brought version 0 back; the collector now asks for the higher ones first.

The cost is that a hollowed pack stays condemned, since a late version may lack what a new write would lean on. Data in it is not
found again by dedup.

## Getting to 1.3

`bench.collection steady`, one run each:

| | Stored over needed: mean, highest | Uplink | Downlink |
| --- | --- | --- | --- |
| Look inside every sparse pack; download at 8% of the link | 1.43, 1.65 | 2.2% | 13% |
| A pack records how much it kept, and is fetched again only after losing a quarter of that; download at 30% | 1.36, 1.56 | 3.1% | 16% |
| Save up the allowance between collections, and spend it four times as fast | 1.18, 1.28 | 8.6% | 28% |

We guessed that downloads were the limit. Mostly it was time: uploading at 8% of the link made a collection last a minute, during which
nothing expired, and the allowance of the pause after it was lost.

With writes of mixed sizes a 2 MiB volume kept 4.4 MB. That is not the collector: a piece is verified whole, so one of 192 KiB stays
until all of it is overwritten.

## Once refreshing was on

Refreshing stores the last live bytes of old frames again, which the bench does not count as needed, and `steady` began to miss.
The log showed collections 50 s apart where 18 s were meant, so garbage piled up in between. Each figure is one run:

| | Stored over needed: mean | Highest | Downlink |
| --- | --- | --- | --- |
| As it was | 1.22, 1.21, 1.21 | 1.38, 1.38, 1.30 | 27 to 29% |
| A collection's own time counts toward the period | 1.22, 1.21 | 1.34, 1.32 | 28 to 30% |
| The same, without refreshing | 1.16 | 1.25 | 28% |
| **And no fetch to examine a pack that is sure to pay** | 1.16, 1.16 | 1.22, 1.22 | 17% |

The first change did little, as the downlink's allowance then made every second collection skip hollowing. Each pack was fetched
twice, to estimate and to hollow. A live byte takes at most about a byte, so where even that pays, the first fetch tells nothing.
That helps data that compresses badly, which is where the bytes are; other packs are still fetched twice.

## What it costs the hosts

One machine showed collection moving the p99 of writes by 13.5%, within the runs' spread, and we took that for noise. Six
more machines showed 30% to 69%, or 1 to 2 ms, so it is real. With compression in the idle class and the store still on the
journals' disk, three more sets of three pairs gave +13%, +38% and -30%. That machine lost CPU to its neighbours, and single runs
ranged from 3.8 to 14.7 ms, so they show nothing either way. The rest is in [tail-latency.md](tail-latency.md).
