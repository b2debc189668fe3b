# A restore without etcd takes many seconds

**Found by** [a model tester](../testers/added-volumes-etcd-and-signatures.md). **State:** fixed.

With etcd down, two restores of 1 MiB took 12 and 15 s, against about 1 s with it. The machine was heavily loaded.

## Cause

A node waits 2 s for etcd before it goes on without, which outlasts an election. A restore asks for the catalogue several times, has its moment noted, and releases its pin, and each of those waited out the same outage again.

## Fix

A node whose watch has been broken for over 2 s knows that this is no election, and tries etcd for only 100 ms. Remembering the last failed wait was the other choice, but the first restore on each node would still have paid for each kind of wait.
The short try stays, since a watch learns of etcd's return a moment late. A reader that got no pin tries as briefly to release it.

Three restores of 1 MiB each, side by side at a load of 150 to 180, from 8 s after etcd was killed: 14.5 to 15.7 s before, and 5.3 to 5.4 s after. The rest was not traced. Without etcd each catalogue is searched for in the store, and the lab's is slow.

## Test

`WithoutEtcd.NoStepOfARestoreWaitsOutTheOutageAgain`.
