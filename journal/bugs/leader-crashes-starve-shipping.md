# Crashes of leaders starved shipping

Found by the models that develop Varve, as a regression since 0.2.0. **State:** fixed in part.

## How it showed

A group took 50 MB/s, and its leader was killed every 2.6 s. Optimised, on a busy machine, the lag reached 25, 37 and 37 s within a minute, against 3, 27 and 17 s for 0.2.0. Nothing was lost.

## Cause

[The proof of the bucket](../which-bucket-is-ours.md#the-cost) added about 0.35 s between a commit's uploads and its decision. A trace showed why so little did so much.

- Commits ran one after the other, 1.1 s each. A leader must commit two batches to keep up, and its second came just too late.
- The packs of a commit that is missed are stored, and the index knows them. So the next leader fetched them to lean on, which took 0.6 s longer than compressing the writes again. It then missed its own commit, and so on.

## Options

The machine was too busy for the real rate, so we measured at a quarter of it, with a quarter of the journal: the same batches for each leader, and the same round trips. All are at `-O1`, side by side, at a load of 70 to 130 on 32 cores.

| Option | Greatest lag in each run, in seconds |
| --- | --- |
| Nothing | 19, 24, 22, 30, 31 |
| Prove less, or after the decision | Not tried: a commit with missing objects stops its group until an operator acts |
| Overlap each commit with the last | 11, 24. Our first guess, and not enough |
| That, with a small first batch that doubles | 21, 28. Worse: every commit costs the same round trips |
| That, and never fetch a pack to lean on | 14, 5. It would undo deduplication between nodes |
| **That, and ask no index until the first commit, if the last leader did not ship what it had found** | 5, 4, 10 |
| Hand a dead leader's draft on through etcd | Not built: a second kind of commit, for every collector to know |

0.2.0, optimised, reached 3 and 6 s there. At the full rate the fix gave 10 s against 18 s, and under more load 37 s against 37 s.

The proof is unchanged. When it runs beside the last commit's confirmation, it counts only for as long again as it took, and is otherwise repeated.

## What is left

A leader commits nothing if it dies before it has reduced and stored one batch. With too little processor time, such as 2 s for 88 MB, leaders that last 2.6 s still fall behind.
[The case](../../tests/known_issues/hangs/leader-crashes-starve-shipping.py) shows it only on a starved machine: the lag reached 55 s with the whole lab on one core, and 4 s with cores to spare.

## Tests and cost

`Shipping.ABacklogIsCommittedEveryTwoRoundTrips` and `Shipping.ALeaderFetchesWhatTheLastOneStoredUnlessThatOneWasShortLivedToo`. `Bucket.NorIsAnythingOfABacklog` empties the bucket under overlapping commits.

A group's record in etcd has one more field. After two failovers within one backlog, the first few batches are compared only with that node's caches, so they may be stored larger, and the dead leader's packs are garbage.
The runs at the full rate uploaded 1% and 35% more.
