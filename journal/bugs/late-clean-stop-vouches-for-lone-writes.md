# A clean stop that arrives late vouches for writes made alone

**Found by** a model tester. **State:** fixed.

## How it showed

A `gap` group's splitter was restarted as the nodes stalled: after its last vouch was saved, and before its `detach` reached the leader.
It started again alone, and acknowledged a write. The nodes woke, the splitter reported its gap, and the group was protected again.
But the gap began when the nodes woke, and not at the lone start. A time after the write restored without it, with exit 0 and no warning,
through the cluster and from the store alone. That breaks "a restore is exact or refused", and "a lapse is recorded".

## Cause

`apply_from_splitter()` in `stored/format/group_state.cc` sets `vouched_until` and `clean_at` to the time at which a `detach` *arrives*. A vouch carries the time that its
splitter had heard of, and a `detach` carries none. The later lapse knows when the lone start was, but `note_lone_start()` and `lapse()` never reach back before those two.

## Fix

The check that goes just before a `detach` already says when it was sent, by the log's time: its promise ends 2 s later, and no lone start comes sooner. A `detach` that arrives after that is dated at the sending (`time_of_stop`).
One that arrives in time keeps its own label, so a slow stop and a quick restart still cost no moment. Nothing new is stored.

## Test

`LateRecords.ACleanStopVouchesOnlyUntilItWasSent`, and [the case](../../tests/known_issues/fixed/late-clean-stop-vouches-for-lone-writes.py).
