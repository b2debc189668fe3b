# Thinning once a day

## The problem

For the estate of [the sizing page](../docs/sizing.md), `varve plan` gave requests and downloads of five times the cost of storage. Three quarters of its 37 billion reads a month, and most of its writes, were for thinning:
an hour overwrites a few pages of nearly every pack, and [each of those is verified](bugs/thinning-keeps-a-spoiled-point-and-drops-whole-ones.md#the-last-look) before the hour's moments go. That is also the whole working set read inside the store, each hour.

## Options

| Option | Verdicts | Safety |
| --- | --- | --- |
| Remember a verdict for a day | A 24th | Rot in that day spoils up to 24 kept points whose whole neighbours we then delete. `Damage.APeriodKeepsAWholePointThoughAPackHasRottedUnseen` forbids it |
| Verify a sample | Any share | The same, by chance |
| Thin only behind the scrub | None more | Unchanged, but a month of every write in place of three days |
| **Let a day's moments gather, and thin them after one look** | A 24th | Unchanged. Each moment still goes only after a verdict that is younger than its plan, and it stays longer |

We set out to build the first. A verdict may stand for a moment only if it was reached after that moment could have gone, or the point is less safe than it was. So remembering is sound only together with waiting, and with waiting there is nothing to remember.

## How long

A look costs about 25 for that estate, and keeping a day's uploads for one more day about 7. The sum is least at 2.7 days, and flat around that. We took a third of `--keep-all`, and a day at most: history then stays half a day longer on average, which is under 1% of that store.
The rule is the same for a store without prices, whose disks do the reading.

It needs no state. A group is due when its `all_since` lies in an earlier period than the policy's limit does, so all groups of one policy are due in one collection, and share its verdicts. A look that ran out of time, a shortened `--keep-all` and a wrong clock all make it due at once.

The costs: expiry and hollowing come in one daily wave, and a collection that thins takes longer than an hourly one did. In a run whose `--keep-all` is a minute, a sixth of that minute is kept on top.

In [a run of `collector-bench`](upkeep-on-every-node.md#last-looks), thinning an hour verified 430 packs, and thinning a day at once 5,747, which is 1.8 times fewer for each hour. Its packs have four pieces, so an hour touches few of them. The gain nears 24 as packs come to hold a thousand scattered pages.

| A month of that estate, by `varve plan`, which no bill has checked | Storage | Downloads | Requests | Those two over storage |
| --- | --- | --- | --- | --- |
| Before | 12,462 | 29,592 | 30,967 | 4.9 |
| After | 12,462 | 29,592 | 6,657 | 2.9 |
| After, with an upkeep node, whose machine is not counted | 10,850 | 2,422 | 2,898 | 0.49 |

## What is left of the bill

Downloads, and the reads that make them. By the plan's sums, 235 of its 329 TB a month are the parts of packs that are fetched to be hollowed, 46 TB follow the copies of deltas, 27 TB are timelines, and 17 TB are the scrub's sample.
Requests and downloads of half the cost of storage would allow about 45 TB in all. None of these was built:

| Option | |
| --- | --- |
| Hollow from the nodes' upload caches, or by copies inside the store | It ends the first part. [An upkeep node](../docs/upkeep.md#a-node-beside-the-bucket) does that today |
| Hollow a pack only once its dead bytes have cost as much as hollowing would | Today's rule guesses that a pack of which a fifth is needed will stay for 150 days. Under even overwrites of that estate it halves every 2.4 days. Waiting would hollow at about 2%, and save some 20,000 of downloads for 2,000 of storage. It needs a time for each pack in the ledger, and stores more for each needed byte, which is a target too |
| Note in a pack's directory which cells its frames copy | It ends the second part, for a change of the format |
| One commit for all of a node's groups | Commits are under 1,000 a month up to 400 groups, so it gains little there |
