# A late write's label is an exact time once its volume moves

**Found by** a model tester, whose random moves and cuts of two hosts first showed it. **State:** fixed.

## How it showed

A host is cut off with a write in flight, is bypassed, acknowledges a second write, and dies. Its kernel delivers the first write afterwards. That label is [refused as a time](late-writes-label-passes-for-an-exact-time.md) while the host is silent.
Once another host has taken the volume, `group show` lists that one instant, and it restores by time with exit 0, without the second write. Its bytes are a true moment from before the bypass.

## Cause

`abandon_silence` in `stored/format/group_state.cc` leaves the times on either side of the last write unproven, so that its position still restores. Only `may_be_in_bypass` in `history/point.cc` refuses the label itself, and it looks only at silences that still last.

## Fix

An abandoned silence leaves that instant among the unconfirmed times, so only its position and `latest` name it.

## Test

`LateRecords.ALateWritesLabelStaysNoTimeOnceItsVolumeHasAnotherDisk`, and [the case](../../tests/known_issues/fixed/late-label-is-exact-once-its-volume-moves.py).
