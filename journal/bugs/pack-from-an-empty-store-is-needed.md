# A collection took a pack from an empty store for needed

The simulator found it, in one of 1,258 seeds with absent objects, after [the fix of the roster](roster-makes-an-empty-bucket-pass-for-ours.md). It has not been shown on real processes.
It looked like a loss, and was a false alarm that kept space from being freed.

## How it showed

`scripts/simulate --seed 5151 -vv`, at the commit "Narrow the simulator's excuse for an unseen outside write".

| Second | |
| --- | --- |
| 2.4 to 2.8 | The store runs without its disk. It takes pack `10` and two more, which are then gone |
| 3.1 | Other objects are away for some seconds, among them the newest catalogue |
| 3.2 | The same leader stores packs `12` and `13`, which copy from `10`. Its commit is refused for want of that catalogue, so `10` is not condemned |
| 5.5 | Another node takes the group, and stores the same writes again. It finds `12` and `13` in the index, and leans on their literals |
| 21 | With no fault left, a collection says that `10` is missing |

## Cause

No point needs the pack. We kept the pieces of every commit of that run, and read all 153 at the moment of the alarm: none failed. A borrowed frame serves only with its literals, so the commits were right not to name `10`.
Our guess, that one had reached it through a base, was wrong.

The directories of `12` and `13` do name it, and the collector erred in two steps:

- `Needs::find_lost_packs` let an absent base be harmless only if it was condemned, as a swept one is. This one never was.
- With that condition taken out, `judge_absent_bases` still called it needed. It follows cells of 128 bytes, and reached one copy from `10`: 50 bytes at the very start of a cell of `12`, which no read reaches.

The pack then counted as lost, so all that is older was held, though `check` read every piece and found no damage.

## Options

| | |
| --- | --- |
| Judge every absent base that no timeline names, condemned or not | Needed, but not enough: the seed then passes, and the pack still counts as lost |
| Let a check that finds no piece to need the pack end its hold | The verdict would have to be stored, and to stay true of later commits |
| Borrow no frame that no commit has named | Nodes could no longer share data that they store at the same time |
| **The first, and before such a base is called lost, read the pieces that may lean on it** | Built (`node/collect/dispensable.h`). It stores no verdict: the pack is condemned and leaves the table, as a dead one does |

Those reads go through a view of the store that hides the pack, or one that came back meanwhile would be taken for unneeded and deleted. Any failure keeps it lost. The second mark asks again, since a new piece may share a cell that has been followed.

## Test and cost

`EmptyBucket.APackThatItTookAndNoPointNeedsIsNoLoss`. A collection that is about to call a base lost walks the timelines once more, up to the first piece that fails.
