# A bypass's gap begins when the nodes died

**Found by** a model tester, with [the second checker](../second-checker.md). **State:** open.

## How it showed

All of a `slow` group's nodes were killed, and its host was bypassed 6 s later. The gap began at the kill, though the manual says that it begins at the bypass. The moments in between hold no write, so the one before the gap has their bytes.
With paused nodes the gap is right. This is the early gap of [`unexplained-gaps`](unexplained-gaps.md), and the checker reports it as `GAP BEFORE ITS CAUSE`.

## Cause

By reading: the restart puts the volume in doubt from the log's end, and the report of the bypass arrives before any vouch. `lapse()` opens the gap at `settled_until()`, which that doubt holds back.

## Test

[The case](../../tests/known_issues/truth/gap-of-a-bypass-begins-at-the-outage.py).
