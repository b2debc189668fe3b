# A mirror followed a shortened retention at once

Found by a model tester.

## How it showed

Seconds after a mistaken `--keep-all`, the mirror refused the dropped moments too, despite its delay of three days.

## Cause

The delay held back objects, but not the catalogue that leads to them.

## Fix

Before the mirror publishes a catalogue with other retention, it stores the last one under `mirror/kept/` until the delay ends. Its objects need no more protection, since they are unneeded only from then.

A reader of the store alone that finds a moment expired looks there, by a binary search. The moment must pass by that catalogue and by the newest, which knows the gaps that were found since.
Such moments are found by their time or bookmark. They are not listed, and a position does not find them.

## What else was considered

| Option | |
| --- | --- |
| Stop following for the delay | New writes would have no second copy for days |
| Give the mirror its own timeline, and thin that later | It would write objects that the first bucket lacks, and healing and moves rest on the two being the same |

## Test and cost

`Mirror.KeepsThePointsThatRetentionDropsForTheDelay`.

One small object for each thinning, and one listing whenever a reader of any bucket refuses an expired moment.
