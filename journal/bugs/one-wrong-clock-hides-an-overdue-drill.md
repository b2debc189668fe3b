# One node's wrong clock hides an overdue drill

**Found by** a model tester of the last fixes, twice. **State:** fixed.

A node that was two hours fast recorded a scheduled drill, and the drill's service then died. `status` did not call it overdue. By the code that lasts for those two hours, and a slow clock raises a false alert.

`DrillService::record` dates a drill by the node's own clock. It should use the cluster's time, as [tokens do](one-fast-clock-erases-everyones-tokens.md). It now does.

That left whether a drill is overdue to the clock of whoever asks, and each entry of the audit log to its node's. A report now takes the nodes' median time if the asker's clock is over 1.5 s from it, which is as long as an answer may take.
The audit log goes by the cluster's time. An entry that is made while no node serves still has its machine's.

Tested by `test_a_drill_is_dated_by_the_clusters_time` and `test_a_wrong_clock_dates_no_report_and_no_audit_entry` in `tests/system/test_clocks.py`, and by the case in `tests/known_issues/fixed/`.
