# A quick drill by hand raises a false `drill-overdue`

**Found by** a model tester of the core, in [the fix that kept the schedule](drill-by-hand-ends-overdue-for-good.md). **State:** fixed.

A drill is overdue after two periods and the time that one takes. A drill by hand kept the schedule's period but recorded its own time. So after a quick one, a slow scheduled drill was called overdue while it ran.

Nothing else reads that time, so a drill by hand now keeps both.

**Test:** `Drills.AQuickOneByHandLeavesTheScheduledOneItsTime`. **Cost:** none.
