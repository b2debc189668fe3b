# A lost record stopped a group's shipping, and no gap was opened

**Found by** the simulator, in one of 50,000 seeds. **State:** fixed.

## How it showed

A new leader had read records 26 to 82 for shipping. Then their last copy was lost, and that of record 83 too. From then on the node said only that no copy of record 83 could be read. It shipped nothing, and never recorded the loss.

## Cause

A new leader takes its first windows while it fences the catalogue, and then reads the next record, only to learn its age. That read failed, so the fence was begun again, and the windows were never committed.
The log, in turn, records a loss only if it can read the record before it, or that one is released. It counts on the shipper to meet the earlier hole first. Each waited for the other.

## Options

| Option | Verdict |
| --- | --- |
| Let the log search back for the first hole | Gives up records that the shipper has in hand |
| Ignore a failure of that read | Still waits for each silent holder |
| **Do not read for the age once a window is taken** | Built. The window has dated what follows it, as it does at any other time |

The windows now ship, and the next read finds the loss just after a released record.

## Test and cost

`WindowQueue.WhatIsTakenDoesNotWaitForLaterRecords`. The seed, 19116, passes too, but that proves little, as the fix shifts its faults. No cost.
