# A dead rollback keeps clients out while the log's time stands still

**Found by** a model tester of operations. **State:** open.

## How it showed

After clocks step back, a killed `rollback` keeps clients out until they have caught up.

## Suspected cause

The minute that a splitter waits for a promised rollback is measured in the log's time (`host/splitter/rollback.cc`). `give-up` had the same mistake, which is [fixed](bug-dead-gap-host-goes-unseen-after-a-clock-correction.md).

## Test

[`dead-rollback-keeps-clients-out-while-time-stands-still`](../tests/known_issues/hangs/dead-rollback-keeps-clients-out-while-time-stands-still.py) is expected to fail.
