# A new volume's late attachment hides a bypass

**Found by** a model tester. **State:** fixed.

## How it showed

A `slow` group's splitter started with a new volume, and the nodes stalled before that had attached. The old volume was bypassed, and acknowledged a write.
The host died, and the nodes woke. A time after the write restored without it, with exit 0 and no warning. That breaks "a restore is exact or refused".

## Cause

The attachment had waited in a socket. For a volume that has sent no check, `promised_until()` in `stored/format/bypass_rule.cc` counts 2 s from its last record's *arrival*,
and `silences()` takes the latest promise of a splitter's volumes for all of them. [A late vouch](late-vouch-of-a-sibling-hides-a-bypass.md) does the same by another way.

## Fix

A volume that has neither the right to bypass nor a promise no longer speaks for its splitter.

## Test

`LateRecords.AnotherVolumesStartHidesNoBypass`, and [the case](../../tests/known_issues/fixed/late-attachment-of-a-new-volume-hides-a-bypass.py).
