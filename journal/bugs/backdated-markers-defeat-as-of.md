# Backdated delete markers defeated `--as-of`

Found by a model, by reading its own [fix](backdated-versions-defeat-as-of.md). **State:** fixed in part.

## How it showed

On a store that lets a writer choose a date, a delete marker that was dated just after its object hid that from every `--as-of`. So did an empty version over a catalogue's copy, for `latest`.

## Cause

A version was passed over only if it did not authenticate, and a marker has nothing to authenticate.

## Fix

A marker's word is no longer taken. A reader that asks for a hidden key gets the authentic version under it, and `adopt --as-of` puts back each one that its check has asked for.

| Option | |
| --- | --- |
| Ignore every marker | An adoption of the past hides the catalogues that it gives up, and may use their numbers again. They would come back, and pass for the newest |
| Have that adoption store a signed list of what it hid | Adoptions by 0.4.0 have none, and the list could be hidden too |
| Put every hidden pack back | Each would have to be downloaded to be trusted: up to a whole period of garbage |
| **Believe a marker only over labels and catalogues that are older than the last owner's label** | The label's date is that of the first version with its bytes, so storing it again does not move it |

## Tests and cost

`HiddenHistory.BackdatedMarkersHideNothingThatThePastNeeds` and `WhatAnAdoptionOfThePastGaveUpStaysHiddenAndRaisesNoAlarm`, on a bucket in memory. A hidden version that is asked for is downloaded once more, and that includes the fuller version of a pack that was hollowed within the last period.

## What was left

Whoever also has the encryption key, on a store that lets them choose dates, can write a catalogue that no reader can tell from Varve's. A node has every secret that a signature could rest on, and such a store attests no order.

An object that is both unlisted and hidden cannot be locked, since nothing gives its version's id. The pass then fails, and says what to delete.

## Why no design could mend the rest

**A forged catalogue.** The encryption key and the store's keys are the recovery kit, and the kit must be enough to go on after a site is lost: to adopt the bucket, and to commit to it. It lies in a safe, so it cannot change with time. In one history a site is lost at noon, and its operator adopts the bucket at one, and ships some data. In the other, a thief with the kit runs the same programs a week later, on a store that lets them date each version at one. The buckets are equal, and `--as-of` two o'clock must give that data in the first. Only a date that the writer cannot choose parts them, and this store has none.

Keys that evolve and are erased, so that a stolen one cannot sign for the past, were weighed. They would stop a thief who has only a running node's memory. But a node must return on an empty disk, and after the loss of etcd, from its config alone, so whoever has that config has a key for any time.

**An object that is unlisted and hidden.** S3 locks a version only by its id, or as the one that its key shows. A listing gives ids, and this store leaves the key out. A read gives the marker's. Varve could keep each id from its upload, but the reader after an attack has only the bucket, and would find neither that record nor the version. Nothing is lost in silence: the pass fails, `status` says so, and it names the object to delete, after which the store lists the key again.

## Checked by a model reader

**It holds in part.** A thief who has a node's config or the kit, and the store's dates, can make the very bucket that an honest site makes. No reader of that bucket alone can tell, so that is now a limit. Two things are not covered.

**A thief with less.** The row spoke of the encryption key, which [operators receive](../../docs/security.md) in order to restore. With that and keys to the store, a thief can forge a catalogue of the true cluster, and needs no adoption.
If catalogues were signed with a key that only nodes have, such a thief could only pose as an adopter. The reader could then name each owner, and let the operator choose the last that is theirs. The proof's first history has the operator's own adoption, so they know the answer.

**An object that is unlisted and hidden.** The row says that it cannot be locked, and locking is done by the living cluster, not by the reader after an attack. That cluster got each version's id when it stored it. It could keep those, and renew the locks by id.
The version would then still be there when someone deletes the stray object, and the store lists it again.

## A key that operators never get

A thief with the encryption key can forge a pack or a timeline object as well as a catalogue, so everything has to be signed.

| Option | |
| --- | --- |
| Sign catalogues with a node's private key | It leaves packs open, since catalogues name them by id and pieces have no cryptographic sums. And the kit has nothing by which to trust a node |
| Give operators keys for single objects | Such a key forges its object |
| A signature inside each object | A change of every format, and of every reader |
| **A second secret, `store.signing_key`, in the nodes' configs and the kit. Each upload has a code under it in its metadata** | Built, in `clients/s3/object_signature.cc`. No stored format changes, and the SHA-256 of each upload was computed already |

The code covers the object's key, its SHA-256, and the last date that the store had told its writer. That date also stops a thief who stores a true, later catalogue again under an earlier date, which needed no key at all. It is allowed a minute of error.

`--as-of` takes only signed versions, and `adopt --as-of` hides the others. A signature can be copied to other content, so a version is downloaded and compared if its key has another version, or a longer key begins with it, as a hollowed pack's does. Otherwise only the metadata is read: under a lock, the true object would still be beside a forged one.
So each upload has 170 bytes more of headers, and a reader of the past makes one more request for each object. Without a lock a thief can delete the true version, and then put other bytes under its signature.

A bucket is signed from its first object or not at all, since a reader that took some unsigned objects would take a thief's too. An earlier release's bucket has a kit without the key. That kit is just the encryption key and the store's keys, so whoever has those has the kit, which is the limit above. Such a cluster gets a key by moving to a mirror that has one.

Our first version sent an empty signature when it put an unsigned stamp back, which MinIO refused. We also first drew the key only in `cluster create`, so the lab's clusters had none, and the new system test failed for that.

`HiddenHistory.WhatTheEncryptionKeyAloneHasBackdatedIsNoPartOfThePast` fails without the check. `S3QuirksTest.ASignatureHoldsOnlyForItsKeyItsContentAndItsTime` has the code, and `test_what_was_stored_without_the_signing_key_is_in_no_past_whatever_its_date` has the real programs on MinIO.

## Unlisted and hidden

No id need be kept for this. A read of a hidden key gives the marker's id, and no lock keeps a marker. So a pass deletes the markers on a needed key that no listing shows, and locks what it then finds. It hides a pack's lower version again, since that may have been replaced for its damage. It leaves the marker on a catalogue's copy, which says that there is a later catalogue.

We tried eleven kinds of listing on MinIO, with exact prefixes, delimiters and markers. None shows a key beside the stray object. So an object that is unlisted and *written over* [still loses its lock](unlisted-object-that-is-written-over-loses-its-lock.md).

`LockTest.WhatIsBothUnlistedAndHiddenStaysLocked` fails without it, and `test_a_pack_that_is_both_unlisted_and_hidden_keeps_its_lock` runs it on MinIO.

## Checked by a model reader: the signing key

**The limit holds for a bucket from before 0.6.0, while its kit is unchanged.** That kit has no secret that such a thief lacks, and an honest adopter with it signs nothing. Any design needs a new kit, and the move gives one.
The limit's words hid that an operator's key is then enough, so it now says so. A key could also be added in place, with a signed list of the older objects' digests. That would be cheaper than a move, and mend no more.

**A bucket without a lock is outside it.** There a thief without the signing key deletes the true version, and stores other bytes under its signature. Comparing each version that is read with its signed digest would show that, so it has a row.
