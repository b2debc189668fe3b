# A mirror: rarer cases

[The manual's page](../../docs/mirror.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Copying and deleting

It copies 32 groups at a time, and strays within about a minute. It verifies each pack before storing it, and reads each timeline object back. Where a pack is compacted or absent, it first reads back every piece that may need it. After an adoption it proves all points again. Between two audits it remembers which packs it has, so only an audit notices that its own bucket has lost one.

An audit runs three times in each `--delete-after`, and at least daily. It lists both buckets, reads the mirror's timelines and the directory of each pack, and verifies at least 64 packs. It takes over compacted packs once every point has been read through them. Old bases of deltas are freed only when no frame names them.

If an object is needed again just after its deletion, its group waits until that request has expired: for 40 minutes. With a shorter `--delete-after`, its requests expire sooner, and it waits that long, or at least 15 s.

Locks are renewed also while the first bucket fails.

It refuses a target that holds anything but a mirror of this cluster, that a cluster has moved onto, or that another mirror is keeping. After a kill it takes 7 s to learn that none is.

Before it lists a point, the mirror reads back the data that depends on compacted packs. It keeps those downloads in `--scratch`, which is `$TMPDIR` or `/var/tmp`, and takes up to about half of the free room there.

- At least daily, an *audit* works out what the mirror's own points need, and copies again what is missing. An object goes only after it has been unneeded for `--delete-after`, which is 3 days. Nothing goes while any group is failing.
- A deleted group stays restorable. So does a moment that retention has dropped, by its time or bookmark, though it is not listed, and `diff` and `bisect` refuse it.
- A lost pack that new writes lean on is copied again within an hour. Audits verify all data in 30 days, and copy damaged objects again. If the first bucket lacks them too, audits fail until you [heal](../../docs/mirror.md#healing) them or accept the loss.
- It renews its own locks, if its bucket has [Object Lock](../../docs/object-lock.md). Its keys then need a node's rights. With `--once`, run it at least twelve times in a lock's period. On any bucket that keeps versions, it counts as failing without `s3:GetBucketObjectLockConfiguration`.

## Loss

`--accept-loss` refuses a lost timeline object that would spoil points which the mirror has. Only the cluster stores catalogues, so only it can heal a first bucket that is behind.

A move names as a loss: shipped writes, lost objects, and what only the mirror keeps of a deleted group or a shortened retention. If the mending after a move is cut short, the nodes go on with it within two minutes.

| The first bucket | Do this |
| --- | --- |
| Has lost something that is not mirrored yet | Run `varve check --read-data`. If points stay spoiled, run the mirror with `--once --accept-loss GROUP`. Until they expire, only such a run deletes anything. If it refuses, mirror to a new prefix |
| Is behind the mirror | Correct `--from-store`, or heal it with its cluster |
| Is empty | Correct `--from-store`, or [move](../../docs/mirror.md#moving-a-running-cluster) |
| Has started over, was adopted without its last writes, or has a new group under an old name | Mirror to a new prefix, which keeps both histories. Or give the old one up, with `--once --accept-loss GROUP` |

## Metrics

| Metric, after `varve_mirror_` | Meaning |
| --- | --- |
| `lag_seconds` | By group: how long ago the mirror had all that the first bucket had |
| `state` | By group: `copying`, `following`, `deleted` or `failing` |
| `failing` | 1 if the first bucket cannot be read, or the last audit or renewal of locks failed |
| `copied_bytes_total`, `deleted_objects_total`, `updated_timestamp_seconds` | Its progress |

## Limits

- It is larger than the first bucket. It keeps three days' garbage and more old versions of pages, and keeps [strays](../../docs/rescue.md) until their group is deleted.
- It downloads all that the cluster uploads, and each compacted pack about twice. It reads what depends on those back from the second bucket: once more for each audit that takes over compacted packs, and after a restart. It also downloads itself once a month, unless [the store can verify it](../../docs/upkeep.md#the-stores-own-checksums).

A deleted bookmark loses its name at once, and a move or an adoption ends the delay for expired moments.
