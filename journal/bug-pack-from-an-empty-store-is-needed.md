# A collection took a pack from an empty store for needed

The simulator found it, in one of 1,258 seeds with absent objects, after [the fix of the roster](bug-roster-makes-an-empty-bucket-pass-for-ours.md). It is open, and has not been shown on real processes.
It looked like a loss, and is a false alarm that keeps space from being freed.

## How it shows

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

The directories of `12` and `13` do name it, and the collector errs in two steps:

- `Needs::find_lost_packs` lets an absent base be harmless only if it is condemned, as a swept one is. This one never was.
- With that condition taken out, `judge_absent_bases` still calls it needed. It follows cells of 128 bytes, and reached one copy from `10`: 50 bytes at the very start of a cell of `12`, which no read reaches.

The pack then counts as lost, so all that is older is held. In the test, `check` reads every piece and finds no damage, and each later collection still reports the hold.

## Options

None is built. The first two change when a collection may delete, and need more testing than there was time for.

| | |
| --- | --- |
| Judge every absent base that no timeline names, condemned or not | Tried. The seed then passes, but the pack still counts as lost |
| Let a check that finds no piece to need the pack end its hold | Only reading the pieces can tell. The verdict would have to be stored, and to stay true of later commits |
| Borrow no frame that no commit has named | Nodes could no longer share data that they store at the same time |

## Test

`EmptyBucket.DISABLED_APackThatItTookAndNoPointNeedsIsNoLoss`, in `ship_test` with `--gtest_also_run_disabled_tests`. Its restores and its check pass, and its last line fails.
It passes if the copied bytes end at 64 KiB, on the edge of a cell and of a write.
