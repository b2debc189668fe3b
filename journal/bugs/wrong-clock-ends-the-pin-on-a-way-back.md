# A wrong clock ends the pin on the moment before a primary changed

Found by a model tester.

## How it showed

A primary went back to an old copy, and the moment before was pinned for seven days. Only that moment had its last saved writes. All nodes' clocks were put eight days ahead for about ten seconds, with a collection. The moment, then under a minute old, was refused with 5: "retention has thinned it away". It showed in three runs of three. With a jump of six days it stays.

The group had `--keep-all 5s`. With the default policy the pin matters from its third day on.

## Cause

By reading: `with_pins_of_log` (stored/timeline/retention.cc) asks `is_pinned_at(newest.time)`, which is the log's wall time. The rest of retention, and the alerts' pins, go by the catalogue's clock of running time. So a cluster that is off for the rest of that week would lose the moment at its first collection too. `add_divergence` also drops earlier pins by wall time.

## Fix

These pins now lie in the group's state, as those of alerts do. Each ends only when the catalogue's clock has passed its date.

## Test and cost

`WayBack.ItEndsByTheClockThatHistoryAgesBy`. A pin that 0.4.0 made still ends by the wall clock.
