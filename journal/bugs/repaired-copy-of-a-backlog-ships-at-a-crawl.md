# A repaired copy of a backlog shipped at a crawl

Found by a model tester.

## How it showed

A node that had been sent a log's tail, and then its backlog, later led that log. Under 500 MiB did not ship in 60 s, while the node read over 20 GB.

## Cause

`StreamMap::add` joined a record only to the stream's last run, which was the tail. So each record of the backlog was a run, and each run is read alone, after its stretch's whole table.

## Fix

A record joins the run just before it, wherever that is. A run can now cover a record that its segment has twice, so a read stops where a later stretch replaces the one that it began in. Without that it would give the older record.
It costs one look-up for each record that is filled in.

## Tests

`Proportion.ABacklogThatCameAfterItsTailIsReadOnce`, and `ARecordThatReplacesAnotherInItsSegmentIsTheOneThatIsRead` for the second part.
