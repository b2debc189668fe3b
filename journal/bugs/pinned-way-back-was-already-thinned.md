# The moment that is pinned before a changed primary has already been thinned, and the last saved writes are collected

Found by a model tester.

## How it showed

A splitter was stopped, its primary was overwritten 2 s later, and it stayed off for longer than `--keep-all`. The moment of the stop still restored, with every saved write.
The next start printed "The moment before is pinned until" a date seven days on, and named a `rollback`. That time exited with 5 at once, as "thinned away".
The next `varve gc` dropped the moment of the stop too. No listed point had the saved writes then, and nor had the primary. By default this takes a host that is off for three days,
and loses what it wrote since the last hourly point; with `--keep none`, all of the volume as it was. It showed in both runs, and not when the splitter started before history had expired.

## Cause

By reading: `lapse` in `src/stored/format/group_state.cc` pins the moment at which the gap begins, which is the time of the change. While the splitter was away, `plan_retention`
in `src/stored/timeline/retention.cc` kept only `clean_at`, the moment of the stop, which is earlier. It ignores a pin that is not retained, and does not move it to the point before.
And `clean_at` moves on as soon as the splitter is back.

## Fix

If nothing in the group was written after the splitter was last heard, that moment is the one that is pinned and printed. Retention has kept it all along. Otherwise retention keeps the last point before the printed time, which the refusal of that time names. Always naming the stop would take the other volumes back further than is needed.

## Test and cost

`WayBack.ItIsStillRetainedThoughTheHostWasOffForLong`.
