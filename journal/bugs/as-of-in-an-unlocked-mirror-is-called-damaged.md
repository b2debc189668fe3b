# The past of a mirror without a lock is called damaged

**Found by** [a model tester](../testers/added-volumes-etcd-and-signatures.md). **State:** open.

In a mirror that keeps versions without a lock, `--as-of` a time before its last run calls the newest catalogue damaged, so `latest` and `check` exit with 6. The superseded `-copy` has been erased. With a lock, the same `latest` restores.

No fix has been tried, and no test has been written.
