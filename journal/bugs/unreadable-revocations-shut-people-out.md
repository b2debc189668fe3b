# An unreadable list of revocations shut people out without a word

Found by a model, by reading its own [fix](rot-in-an-old-revocation-list-shuts-everyone-out.md).

## How it showed

If the newest list of revocations could not be read after etcd was recovered, people were shut out, and `status` did not say why. After a second loss of etcd, the partial list that had been written meanwhile was trusted.

## Cause

Access fails closed while that list is missing, and only etcd recorded that a later list was partial.

## Fix

It now takes two unreadable objects, since each list is stored twice. A list that is written without an earlier one names that in an entry of its own, so the doubt outlasts etcd. `status` says `revocations-unread`, with the object's key and the way on.

An upkeep node that starts under such a doubt waits until it ends.

## Tests

`RevocationArchive.ADamagedListLeavesDoubtOnlyIfNoLaterOneHasItsEntries`, which now recovers etcd twice, and `Revocation.AListThatIsWithheldAfterARecoveryLetsNoUnlistedPersonIn`.
