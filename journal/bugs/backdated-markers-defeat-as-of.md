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

## What is left

Whoever also has the encryption key, on a store that lets them choose dates, can write a catalogue that no reader can tell from Varve's. A node has every secret that a signature could rest on, and such a store attests no order. `KnownIssue.BackdatedMarkersDefeatAsOf` shows it.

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
