# A second pause refuses all since the first

**Found by** a model tester of the fixes. **State:** open.

It came with the fix of [clocks that are wrong across a restart](bug-clocks-wrong-across-a-restart-mislabel-history.md).

## How it shows

The machines of all nodes are paused for 6 s, and their clocks are mended at once. For a minute every clock is right, and agrees with the store's. They are paused again, and mended after 45 s. Every time between the pauses then exits with 5, though one restored just before. By the code, that can be up to 24 hours.

## Cause

`start_of_odds` (`src/node/log/mistiming.cc`) dates the parting to the last upset of the past day, though the store has been heard to agree since. The log does not keep that.

## Options

- Note in the log that the store agreed after an upset, and date the parting no earlier.

Nothing has been tried yet.

## Test

No test yet. It needs a process whose monotonic clock moves, and the lab's `clock-step.so` moves only the wall clock. The tester saw it in 2 of 2 runs with a library that moves both, and not without the first pause.
