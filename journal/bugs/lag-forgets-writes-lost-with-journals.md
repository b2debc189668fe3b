# Lag forgot the writes that were lost with the journals

Found by a first group of model testers and reviewers of 0.2.0.

Every copy of an unshipped write was lost. Lag then counted from the failover, or was zero, though the store lacked that write until the volume had been copied again.

Lag was the age of the oldest change that the log could still read. Now it also reaches back to the start of any gap that is open, or whose end the store does not have yet. Calling it unknown would have been honest too, but the
start of the gap is known, and is the newest moment that the store can give.

`Lag.ReachesBackToWritesThatWereLostWithEveryJournal` shows it. A group in an open gap now has a growing lag even if nothing is known to have been written.
