# A fill that was begun without all its sums serves the old disk

**Found by** a model tester of the fixes. **State:** open.

It is what the fix of [a finished fill that took the damaged old disk](bug-finished-fill-takes-the-damaged-old-disk-after-a-replay.md) leaves, and no regression.

## How it shows

A build from after 0.2.0 and before that fix begins a fill, and the application replays its log. Today's program finishes it. It is run again while its path leads to the old disk, and serves 8,192 blocks of rubbish as the moment. A fill that 0.2.0 or today's program began refuses that disk.

## Cause

Without `has_all_sums`, `src/history/filling.cc` accepts a `kCopy` with no comparison. That fix also removed the check of 32 samples.

## Options

- Ask at a terminal before taking a copy for such a plan.
- Leave it, as no release is known to write such plans.

Nothing has been tried yet.

## Test

No test yet, since it needs the programs of such a build. The tester saw it in 2 of 2 runs.
