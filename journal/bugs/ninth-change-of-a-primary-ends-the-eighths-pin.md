# A primary's ninth change ends the eighth's pin, and its moment is collected

Found by a model tester.

## How it showed

A primary was overwritten while its splitter was stopped, nine times. Each start printed "The moment before is pinned until" a date
seven days on, with its `rollback`. After `--keep-all` had passed, `varve gc` dropped the eighth moment: its restore exited with 5. No other
point had its saved writes, and nor had the primary. The other eight restored. It showed in both runs, and not with eight changes.

## Cause

By reading: `add_divergence` in `src/stored/format/divergence.cc` keeps eight for each volume, and makes room by dropping the last one, though
its pin has not ended. Nothing is said, and `docs/limits.md` has no such limit. `with_pins_of_log` in `src/stored/timeline/retention.cc` keeps only those that are listed.

## Fix

These pins now lie in the group's state, as those of alerts do. A group keeps 1,000, and the manual lists that limit. Some bound is needed, since a host can add one with each record.

## Test and cost

`WayBack.LaterChangesEndNoPin`.
