# A fill whose sums found no room refuses a true copy of its target

**Found by** a model tester of the fixes. **State:** open.

It came with the fix of [a finished fill that took the damaged old disk](bug-finished-fill-takes-the-damaged-old-disk-after-a-replay.md).

## How it shows

The disk of `--state` is full for a while, so the sums are dropped. The finished fill is run again on an exact copy of its target, which is what a device without a name looks like after a reboot. It is refused, and offers a way on at a terminal.

## Cause

`src/history/page_sums.cc` empties the sums, but `has_all_sums` stays set. `has_the_moment` (`src/history/filling.cc`) then takes the application's earlier writes for damage.

## Options

- Clear `has_all_sums` with the sums. That alone would let [another disk pass](bug-fill-begun-before-the-upgrade-serves-the-old-disk.md).
- Keep a coarse map of what the application has written, and compare only the rest.

Nothing has been tried yet.

## Test

[The case](../tests/known_issues/truth/fill-whose-sums-found-no-room-refuses-its-target.py) is expected to fail, and passes with `CONTROL=1`.
