# A bypass after a move back tears a group

**Found by** a model tester, from [its twin in a `gap` group](volume-moved-back-starts-alone-unseen.md). **State:** fixed.

## How it showed

A `slow` group's only splitter is killed. Its volume is moved to another host, which adds a second volume, and is then moved back. The first host, which has not rebooted, starts while it is cut off, and `varve bypass` succeeds.
`latest` then has the other host's write without the earlier one of the first, with exit 0 and no warning. No state directory went back.

## Cause

The first host's note and its mark in memory still have the right to bypass, since it never heard of the move. The log forgot that right when the other host attached, and the move back holds nothing (`assign` in `stored/format/group_state.cc`).

## Fix

As for [a `gap` group](volume-moved-back-starts-alone-unseen.md), a move back gives the log the right that the host had. Later moments wait for that host if another has a volume attached. Otherwise they are a silence like any other, and `latest` is not held back.

## Test

`LateRecords.AVolumeThatMovesBackWaitsForAHostThatLeftWithLeaveToWriteAlone`, and [the case](../../tests/known_issues/fixed/bypass-after-a-move-back-tears-a-group.py).
