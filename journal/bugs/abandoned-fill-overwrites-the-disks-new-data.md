# An abandoned fill overwrote its disk's new data

Found by a model tester.

## How it showed

A fill was stopped before it served. The operator put his own data on that disk, and protected it with `--supersede`. The start filled all of it from the old point.

## Cause

A fill that had never served was exempt from the test that its disk is as it was left, since its note had no traces yet. And it went on whatever the command line said.

## Fix

Such a fill goes on only if the same `--from` is given again, and the disk holds nothing but zeros, marks and the origin's own bytes. Otherwise it is forgotten, and the disk is judged like any other. See [the design](../proving-a-half-filled-disk.md).

## Test and cost

`HalfFilled.AFillThatNeverServedOverwritesNoLaterData`. A device whose fill was stopped in those seconds is read whole again.
