# An added fill says too little

**Found by** [a model tester](../testers/added-volumes-etcd-and-signatures.md). **State:** open.

`volume remove` in the middle of a fill exits with 0, and does not say that the disk is incomplete. A refused `volume add --fill` leaves the file that it made, though it says that nothing was changed.

No fix has been tried, and no test has been written.
