# `volume retire` waited for a successor that had left the volume out

Found by a model tester of the fixes.

## How it showed

A volume was taken off `varve protect` by a replacement, and then retired. The command waited 30 s in silence, and in a `gap` group all moments since the replacement were withheld.
[Two](retire-during-a-replacement-takes-the-disk.md) [fixes](stopped-gap-host-writes-alone.md) had brought this in.

## Cause

A handover marked every volume as about to be attached again, and as able to start alone.

## Options

| Option | |
| --- | --- |
| Limit the wait by the stop's age | A prompt retirement would still wait, and the moments would still be withheld |
| **Mark only the volumes that the successor keeps** | The others promise not to start alone, so nothing waits for them |

## Test and cost

`test_a_volume_that_a_successor_leaves_out_holds_nothing_back`. If such a volume is added again, its first start needs the cluster.
