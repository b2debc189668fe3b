# A log that went back never ships again

**Found by** seed 2260 of the simulator, at `b847d49c`. **State:** open, and traced only in part.

## How it showed

| Time | What happened |
| --- | --- |
| 18.03 s | All three nodes went back to a snapshot from about 16.4 s, with their memory. The leader noticed |
| 18.21 s | The leader lost power. It opened epoch 4 at 18.28 s, and the host copied its volume again |
| 21.30 s | Every machine lost power, and the nodes' disks forgot their last writes. Epoch 5 opened with a gap |
| From 30 s | The catalogue ended at record 165, of 16.63 s. Each try to ship failed: "record 166 is not of the log that the store has" |

The shipper's state was printed every 5 s. It had taken nothing since 18 s. The log went on committing, so its journals would fill. The nodes' logs say nothing of it.

## Cause

We take it that the store's record 165 is from before the nodes went back, and that their spans hold another record 166, made afterwards. A window rightly refuses that. We did not find out why the new epoch kept the record, or whether the second loss of power is needed.

## Test

The seed is listed in `tests/simulator/known_seeds.h`. It lies beyond the 2,000 that CI runs.
