# A bypass that 0.4.0 recorded is said to have every acknowledged write

**Found by** a model tester. **State:** open.

## How it showed

Under 0.4.0 a host was bypassed, acknowledged a write, and was lost. Its volume went on from `latest` on another disk. The new `restore` gave a time inside the bypass with exit 0, without the write, and said that it "has every acknowledged write, but a primary is suspect". The same history from the new release is refused with 4. 0.4.0 serves it too, but says that it "may not be exact".

## Cause

0.4.0 stored an abandoned silence in `suspect` (`suspect_silence` in its stored/format/group_state.cc). `caveats_of` in history/point.cc takes all of that list for another program's writes. Nothing tells the old entries from the new.

## How to avoid it

Treat suspect stretches from before the upgrade as unproven, until they have expired.

## What was tried

No fix has been tried. Nothing in a group's state tells the old suspect stretches from new ones, so it needs a stored field.

## Test

`tests/known_issues/wrong/bypass-that-0-4-0-recorded-is-called-whole.py` is expected to fail.
