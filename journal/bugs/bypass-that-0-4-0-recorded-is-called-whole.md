# A bypass that 0.4.0 recorded is said to have every acknowledged write

**Found by** a model tester. **State:** fixed.

## How it showed

Under 0.4.0 a host was bypassed, acknowledged a write, and was lost. Its volume went on from `latest` on another disk. The new `restore` gave a time inside the bypass with exit 0, without the write, and said that it "has every acknowledged write, but a primary is suspect". The same history from the new release is refused with 4. 0.4.0 serves it too, but says that it "may not be exact".

## Cause

0.4.0 stored an abandoned silence in `suspect` (`suspect_silence` in its stored/format/group_state.cc). `caveats_of` in history/point.cc takes all of that list for another program's writes. Nothing tells the old entries from the new.

## Fix

The state keeps what `suspect` had under 0.4.0 apart, as `older_suspect`. Refusing all of that would take days of sound moments, since one comparison's finding reaches back to the last.
But a silence has no write, and it ends with its stretch, at a gap, or at a retirement. So a reader refuses a time or a bookmark in such a stretch only if it lies over 2 s after the last write before one of those ends (`history/older_bypass.h`).
The refusal names that write's position, which has the same bytes. A pinned way back is still served.

An idle moment just before another program's write under 0.4.0 is refused too, since it was stored in the same way. So is the last thinned point of such a stretch, if no write is known to follow it. `group show` lists both as restorable, with a warning.

## Test

`OlderBypass.OnlyTheQuietEndOfAnOlderStretchIsInDoubt`, and the case in `tests/known_issues/fixed/`.
