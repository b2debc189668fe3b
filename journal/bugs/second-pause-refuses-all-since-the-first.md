# A second pause refuses all since the first

**Found by** a model tester of the fixes. **State:** fixed.

It came with the fix of [clocks that are wrong across a restart](clocks-wrong-across-a-restart-mislabel-history.md).

## How it shows

The machines of all nodes are paused for 6 s, and their clocks are mended at once. For a minute every clock is right, and agrees with the store's. They are paused again, and mended after 45 s. Every time between the pauses then exits with 5, though one restored just before. By the code, that can be up to 24 hours.

## Cause

`start_of_odds` (`src/node/log/mistiming.cc`) dates the parting to the last upset of the past day, though the store has been heard to agree since. The log does not keep that.

## Options

| Option | |
| --- | --- |
| Note each agreement in the log | It takes a field, and a record after each upset |
| Date the parting from when the node last heard the store agree | Built, and undone: it [gave a wrong answer](store-mended-first-leaves-a-wrong-spell-restorable.md), as a store can agree with wrong clocks |
| The same, unless the store's clock has jumped since | Not tried. To a node whose machine was paused, the store's clock has jumped too |

One part stayed. With no upset, a parting used to be dated when it was noticed, which is 30 s after a pause. It is now dated from the last agreement, up to two minutes back.

## The fix by design

[Clocks as evidence](../clock-readings.md) replaced the rules above. Each reading is judged by the outside clocks of its own time, so nothing reaches back to an earlier pause.

Tested by `StoreClock.TwoPausesOfEveryMachineLeaveTheTimesBetween`.
