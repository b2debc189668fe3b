# A bypass's gap begins when the nodes died

**Found by** a model tester, with [the second checker](../second-checker.md). **State:** fixed.

## How it showed

All of a `slow` group's nodes were killed, and its host was bypassed 6 s later. The gap began at the kill, though the manual says that it begins at the bypass. The moments in between hold no write, so the one before the gap has their bytes.
With paused nodes the gap is right. This is the early gap of [`unexplained-gaps`](unexplained-gaps.md), and the checker reports it as `GAP BEFORE ITS CAUSE`.

## Cause

By reading: the restart puts the volume in doubt from the log's end, and the report of the bypass arrives before any vouch. `lapse()` opens the gap at `settled_until()`, which that doubt holds back.

## Fix

A splitter that knows its last acknowledged write, and has found it in the log, says so in the lapse that reports the bypass (`has_lost_nothing`). That ends the doubt before the gap opens.
A vouch before the lapse would have needed no new field, but the log would call the bypass's moments settled between the two records.

A splitter that was killed in the bypass does not know its last write, so its gap still begins where the doubt did.

## Test

`Bypass.BeginsItsGapThoughEveryNodeWasKilledEarlier`, and [the case](../../tests/known_issues/fixed/gap-of-a-bypass-begins-at-the-outage.py).
