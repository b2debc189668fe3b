# The ninth change of a primary in a week drops the eighth's pinned moment

Found by a model tester.

## How it showed

A primary went back to an old copy nine times, as a test machine's does. Each time `group show` said that the moment before was "pinned until" a week later. After a collection, one of the nine was refused with 5. It showed in two runs of two. With eight changes all stay. Neither limits.md nor primaries.md has such a limit.

## Cause

By reading: `add_divergence` (stored/format/divergence.cc) keeps the first seven and the newest. From then on each change ends the pin of the one before it, and nothing says so.

## Fix

These pins now lie in the group's state, as those of alerts do. A group keeps 1,000, and the manual lists that limit. Some bound is needed, since a host can add one with each record.

## Test and cost

`WayBack.LaterChangesEndNoPin`.
