# A mirror: rarer cases

[The manual's page](../../docs/mirror.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Copying and deleting

It copies 32 groups at a time, and strays within about a minute. It verifies each pack before storing it, and reads each timeline object back. Where a pack is compacted or absent, it first reads back every piece that may need it. After an adoption it proves all points again. Between two audits it remembers which packs it has, so only an audit notices that its own bucket has lost one.

An audit runs three times in each `--delete-after`, and at least daily. It lists both buckets, reads the mirror's timelines and the directory of each pack, and verifies at least 64 packs. It takes over compacted packs once every point has been read through them. Old bases of deltas are freed only when no frame names them.

If an object is needed again just after its deletion, its group waits until that request has expired: for 40 minutes. With a shorter `--delete-after`, its requests expire sooner, and it waits that long, or at least 15 s.

Locks are renewed also while the first bucket fails.

It refuses a target that holds anything but a mirror of this cluster, that a cluster has moved onto, or that another mirror is keeping. After a kill it takes 7 s to learn that none is.

## Loss

`--accept-loss` refuses a lost timeline object that would spoil points which the mirror has. Only the cluster stores catalogues, so only it can heal a first bucket that is behind.

A move names as a loss: shipped writes, lost objects, and what only the mirror keeps of a deleted group or a shortened retention. If the mending after a move is cut short, the nodes go on with it within two minutes.
