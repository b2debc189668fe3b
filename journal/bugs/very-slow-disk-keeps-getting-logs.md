# A disk that stalled for 4 s at a time kept getting logs

Found by a model tester.

## How it showed

The balancer tried 13 moves to it in 100 s, writes waited up to 3.9 s each time, and `status` never named it.

## Cause

A write counted only in the second in which it ended, and a node steps aside only for delays in three seconds of five. So the slower the disk, the better it looked.

## Fix

That of [the hung disk](hung-disk-shows-healthy.md): a write counts in every second that it lasts. Such a node is also unfit between its stalls.

## Test

`FalseHealth.AHungDiskIsNamedAndNoLogIsMovedToIt`, with stalls of 4 s.
