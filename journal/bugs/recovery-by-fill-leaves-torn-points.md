# A recovery by fill left torn points

Found by a model tester.

## How it showed

A group was filled from a bookmark onto a file and a device. While the device was read, `latest` had one volume from the bookmark and one from the old present, and passed for exact.

## Cause

Each volume opened and closed its own gap.

## Fix

The gap stays open until every volume that was written after the point has been heard from again, on any host, with or without `--fill`. See [the design](../change-of-origin.md).

## Test and cost

`OriginChange.NoPointHasOneHostsVolumeFromBeforeItAndAnothersFromAfter`. Writes to the first volume are in no point until the last has started.
