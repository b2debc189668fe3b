# Object Lock: thresholds and rare cases

These go with [the design page](../../docs/design/locks.md), which explains the rest. *Hollow* is the code's word for compacting a pack.

## Dates

With the nodes' keys, anyone can put a marker on a key, take a marker off, write a new version, and delete a version whose lock has ended. Nobody can
delete a locked version, or change when it was written. Each pass checks that a renewal keeps that date. On some stores a writer can choose the date of a new version, so a date does not prove whose it is.

## A pass

1. Between two collections, it marks what the catalogues and the pins need, as a collection does. What a hold keeps counts as needed.
2. It lists every version of Varve's keys, and treats each key by the table below.

A listing may leave keys out: MinIO hides `packs/*` while there is an object `packs`. So a pass looks up each needed object that was not listed, takes any markers off it, and locks what it finds. It then fails, unless that object is under 30 s old, or is absent and known to be lost or condemned.

The collector's ledger is only a hint, so it is not renewed.

Varve keeps no list of when each lock ends, since that follows from a version's age. A version is locked for a period when it is written, and is due for renewal at each
third of a period after that. etcd holds only the time at which the last whole pass began, and a pass renews the versions that have fallen due since. It also locks those that were written since, in case their node did not. Each node notes in etcd how it locks, and a change brings the next pass forward. The first pass, and the
first with a new period or on another bucket, renew everything. For example, with 12 days a pack of day 0 is locked until day 12, and the first pass after day 4 locks it until day 16. If that pass
begins a day late and takes a day, the pack still has 6 days left.

A [mirror](../../docs/mirror.md) makes the same passes over its own bucket (`src/node/mirror/locks.cc`). Its last audit says what is needed, and its note holds the time of the last whole pass.

| The key | Its versions |
| --- | --- |
| Is visible | All are renewed when due, since the newest may be a thief's, with Varve's own under it |
| Is hidden, and needed | The same |
| Is hidden, and garbage | They are deleted once their locks have ended, and then the markers |
| Is hidden, and the marking failed or met [damage](../../docs/design/collection.md#damage) that no hold covers yet | They are treated as needed, which costs only space |

A lock's date comes from the same clock that signs the request, and the store refuses a signature that is 15 minutes off. So a wrong clock cannot lock anything for years.

## Reading the past

`PastStore` gives, for each key, the newest version that is no later than the time. Where several are, it takes one that authenticates. If a thief has taken a marker off, some garbage shows again,
which readers already put up with.

Where the kit has a signing key, a version counts only if it is [signed](../../docs/format/catalogue.md#signatures), with a date no more than a minute after the time. Its content is compared with the signature only if it has a rival: another version, or a longer key that begins with its own. Otherwise it is the true one, since a lock would have kept that.

A marker cannot be authenticated, so `PastBucket` does not take its word. A reader that asks for a hidden key gets the version under the marker, if that authenticates. The exceptions are what an adoption of the past may have given up:
labels and catalogues that are older than the last owner's label, and a hollowed pack of which there is a fuller version.

For the same reason, a reader with the kit looks for a hidden successor of the catalogue that seems the newest. If the last owner wrote one, `latest` is refused.

## Adopting the past

`adopt --as-of` checks the catalogues in that view, writes its label, and then puts each key back (`put_back.h`):

| At that time the key | Is put back by |
| --- | --- |
| Had a version, and has only markers above it | Deleting the markers |
| Had a version, and has been written over | Copying that version, inside the store |
| Was hidden, but the check needed it | The same |
| Had none, or none that is signed | Hiding it. It may hold a pack that was [compacted](../../docs/design/collection.md#hollowing) later, and so lacks bytes that were needed then |

A list of revocations is never hidden.

`adopt --as-of` first writes a small object, and goes on only if the store gives that a version id.

The time is kept in etcd, so an adoption that was cut short goes on with the same one. The earlier attempt may only have been paused, so three rules keep it from hiding what the new cluster stores:

- Each attempt writes the owner's record in etcd again. It lists a page of keys, confirms that the record is still its own, and changes only that page.
- Once etcd has the new roster, no attempt puts anything back.
- The versions of packs that it hides are entered as allotted, so no hollowing uses their keys.
