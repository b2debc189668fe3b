# The upgrade from 0.1.0 copied every volume

A model tester of the operator's tools found it by following the changelog. If the nodes had shipped a splitter's clean stop before they were upgraded, its next start
said that the state directory had gone back to a snapshot, and copied the volume in full, inside a gap.

## The cause

A stopped note is outdated if the log has a later change of the primary. The log counts the records at its end that change nothing, but a state that 0.1.0 stored has no such
count, so the detach itself passed for a change. The test of the upgrade missed it: it kept the store down, so the new code replayed the detach, and counted it.

## The fix

The record after a stopped note's last one is the detach, or the vouch with which any later session begins. It is never a change, so the rule now skips it, and is as strict as before.
Mending the count when the volume is attached would have changed what an existing record does. It costs nothing.

`test_a_stop_that_was_shipped_opens_a_gap_only_for_a_primary_that_was_changed` shows it, with the real programs of 0.1.0.
