# A rollback to a larger size left what the added room held

A model tester of the fixes found it. [Keeping that room's data](resize-zeroes-a-grown-device-unasked.md) had caused it: the rollback asked history what differed before the room had been copied, and history still had zeros there.

The rollback now waits for that copy. Zeroing the room would be quicker, but the wait needs no second way to resize. What the room held is overwritten, and is in no point.

`Rollback.ClearsWhatTheRoomThatItAddsHolds` shows it.
