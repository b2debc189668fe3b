# A restore without etcd takes many seconds

**Found by** [a model tester](../testers/added-volumes-etcd-and-signatures.md). **State:** open.

With etcd down, two restores of 1 MiB took 12 and 15 s, against about 1 s with it. The machine was heavily loaded. The cause is not traced, and 0.5.0 was not timed beside it.

No fix has been tried, and no test has been written.
