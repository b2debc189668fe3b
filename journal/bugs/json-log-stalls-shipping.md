# Rows of one length made matching quadratic

Found by a first group of model testers and reviewers of 0.2.0.

## How it showed

An ordinary JSON log shipped at 1 MB for each CPU second, in the stage that all of a node's groups share. 400 MB gave 489 s of lag.

## The cause

An alignment is compared outwards for as long as it shows good runs. Lines of one length share their field names, so any line laid over any other
shows good runs to both ends of the block. Each line's id has an anchor that leads to another such alignment. So a block of 330 lines was compared
about 330 times. The list of runs that cover anchors was also a sorted vector, with an insertion for each run.

## The fix

Each of a block's two searches, by anchors and by fine anchors, has a budget of compared bytes. Past it, an alignment reaches only 128 bytes to each side of its
anchor. The list is a heap. Stopping at the budget would have been simpler, but it gives up the ids of all later rows, so it was not built.

Measured with `reducer-bench` at `-O1` on a busy machine, so the speeds are rough, and they include zstd at level 6. Each cell is the ratio, and MB for each CPU second.
The first three streams are generated, and the others captured.

| Stream | No budget | 2 for each byte | **4** | 8 |
| --- | --- | --- | --- | --- |
| JSON log, ids from 3,000 | 6.19, 1 | 6.10, 34 | 6.10, 32 | 6.09, 27 |
| Fixed-width export | 11.26, 1 | 10.81, 41 | 10.88, 30 | 10.86, 24 |
| Rows of 308 bytes, of which 200 are an id | 13.71, 4 | 9.17, 27 | 9.16, 20 | 9.22, 21 |
| `pgtext`, 350 MB | 50.38, 213 | | 50.35, 218 | 50.38, 198 |
| `logs`, 50 MB | 3.67, 32 | | 3.67, 39 | 3.67, 41 |

Eight gains nothing over four. The streams of MariaDB and LevelDB were not measured.

## The test

`Matcher.ComparesInProportionToABlockThoughEachOfItsRowsLeadsToAnAlignmentThatFitsThemAll` counts the compared bytes.
With the budget taken out, blocks of 64 KiB with long ids are compared 86 times, against the 16 that it allows.

## The cost

Up to 3% of the ratio on logs and exports, and a third on long rows that are mostly one repeated id. Nothing on PostgreSQL.
