# Another volume's late vouch hides a bypass

**Found by** a model tester. **State:** fixed.

## How it showed

A `slow` group's splitter started two volumes, and the nodes stalled when one was served and the other had only attached. The first was bypassed, and acknowledged a write.
The host died, and the nodes woke. A time after the write restored without it, with exit 0 and no warning. That breaks "a restore is exact or refused".

## Cause

The second volume's first vouch had waited in a socket. `vouch()` in `stored/format/group_state.cc` sets `no_bypass_until` to the time at which such a vouch *arrives*, since that volume cannot have been bypassed before.
But `silences()` in `stored/format/bypass_rule.cc` takes the latest promise of a splitter's volumes for all of them, and a volume that is still starting does not keep the others from a bypass.
By reading, `promised_until()` does the same with the arrival of any record of a new volume that has sent no check yet.

## Fix

The arrival of a vouch counts only for the first of a splitter's volumes to gain the right, since no bypass can precede that. A later one takes over its siblings' promise (`note_new_right`). A volume that has neither the right nor a promise no longer speaks for its splitter.

## Test

`LateRecords.AnotherVolumesStartHidesNoBypass`, and [the case](../../tests/known_issues/fixed/late-vouch-of-a-sibling-hides-a-bypass.py).
