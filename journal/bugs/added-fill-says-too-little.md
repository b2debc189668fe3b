# An added fill says too little

**Found by** [a model tester](../testers/added-volumes-etcd-and-signatures.md). **State:** fixed.

`volume remove` in the middle of a fill exits with 0, and does not say that the disk is incomplete. A refused `volume add --fill` leaves the file that it made, though it says that nothing was changed.

## Fix

`volume remove` warns of each primary that had yet to be filled or checked. A refused `volume add` deletes the files that it has made, if they are still empty and no splitter has them locked.

## Tests

`test_a_guest_stays_on_a_volume_that_is_being_filled` has the warning, and `test_volume_add.py` the refusal.
