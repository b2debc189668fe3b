# Object Lock: rarer cases

[The manual's page](../../docs/object-lock.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Locks

Each object's lock is set once more soon after it is written. `store.lock` can be turned on one node at a time: what a node wrote before its turn is locked just after its restart.

`status` says `locks-not-renewed` if the bucket keeps versions, the node's keys may not read its lock configuration, and a new object shows them no lock. Allow that, or set `store.lock`. If it does show one, the node follows that, and looks again each hour.

On SeaweedFS, Varve reads a version's true date from its id. On a bucket that keeps no versions, `adopt --as-of` is refused. Buckets that were begun before 0.6.0 have no signing key.

Each object is renewed three times in a period, and listed twelve times.
One node does that, 128 requests at a time. At 175 ms each, 30 million objects need a period of a week or more.

| Reason | Do this |
| --- | --- |
| A node's keys may not read the lock configuration of a bucket that keeps versions | Allow that, or set `store.lock` |
| Objects are locked, but a node has neither `store.lock` nor a default to follow | Set `store.lock`, and restart that node |
| The store does not list a needed object | On MinIO, remove any stray object named `packs` |
| The store changes a version's date when its lock is renewed | `--as-of` cannot work there. SeaweedFS is the exception, if any proxy passes on its `Server` header |

## The signing key

If a node has lacked the key, or the bucket was copied without its metadata, read the past with a kit from which you have deleted that line.
