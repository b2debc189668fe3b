# One node's wrong clock hides an overdue drill

**Found by** a model tester of the last fixes, twice. **State:** open.

A node that was two hours fast recorded a scheduled drill, and the drill's service then died. `status` did not call it overdue. By the code that lasts for those two hours, and a slow clock raises a false alert.

`DrillService::record` dates a drill by the node's own clock. It should use the cluster's time, as [tokens do](one-fast-clock-erases-everyones-tokens.md). That has not been tried. By reading, the audit log dates and orders its entries in the same way.

[Its case](../../tests/known_issues/truth/one-wrong-clock-hides-an-overdue-drill.py) is expected to fail.
