# Object Lock: rarer cases

[The manual's page](../../docs/object-lock.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Locks

Each object's lock is set once more soon after it is written. `store.lock` can be turned on one node at a time: what a node wrote before its turn is locked just after its restart.

`status` says `locks-not-renewed` if the bucket keeps versions, the node's keys may not read its lock configuration, and a new object shows them no lock. Allow that, or set `store.lock`. If it does show one, the node follows that, and looks again each hour.

On SeaweedFS, Varve reads a version's true date from its id. On a bucket that keeps no versions, `adopt --as-of` is refused. Buckets that were begun before 0.6.0 have no signing key.
