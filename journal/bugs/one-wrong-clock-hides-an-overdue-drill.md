# One node's wrong clock hides an overdue drill

**Found by** a model tester of the last fixes, twice. **State:** [fixed in part](../../docs/known-issues.md#the-rest).

A node that was two hours fast recorded a scheduled drill, and the drill's service then died. `status` did not call it overdue. By the code that lasts for those two hours, and a slow clock raises a false alert.

`DrillService::record` dates a drill by the node's own clock. It should use the cluster's time, as [tokens do](one-fast-clock-erases-everyones-tokens.md). It now does. Whether a drill is overdue is still judged by the clock of whoever asks. By reading, the audit log dates and orders its entries in the same way.

Tested by `test_a_drill_is_dated_by_the_clusters_time` in `tests/system/test_clocks.py`.
