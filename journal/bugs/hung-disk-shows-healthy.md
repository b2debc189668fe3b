# A node with a hung disk showed as healthy

Found by a model tester.

## How it showed

After 60 s the node was `up`, its disk delay was 0, and nothing needed attention.

## Cause

A write was measured only when it ended.

## Fix

A write that is under way counts with the time that it has taken so far, and so does an idle journal's mark. The node steps aside and is named within about 4 s.
If it may not step aside, as in a cluster of two, `status` still names a disk that has kept a write waiting for 5 s. It costs one list entry for each batch.

## Test

`FalseHealth.AHungDiskIsNamedAndNoLogIsMovedToIt`.
