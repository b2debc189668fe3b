# A killed fill refused its own target after repeated writes

Found by a model tester of the fixes. It came with [the sums of pages](fill-takes-the-old-disk-after-a-log-replay.md), and was never released.

## How it showed

A client had the writes A, B, A to one page in flight, and the fill was killed. It then refused its untouched target, in 3 of 3 runs.

## Cause and fix

A change was known by its sum, so the first A settled the place of the second while B was yet to land. We had seen that window, and wrongly taken it for tiny. Changes now have serial numbers, and only a page's newest settles it.
It costs an entry in memory for each page with a change under way.

`FillSums.AWriteDoesNotSettleALaterOneWithTheSameBytes`.
