# A list of revocations that was withheld for a while was never read again

Found by a model tester of the fixes. [The fix for a refused list](refused-revocation-list-stops-revoke-and-adopt.md) had brought it, and it was never released. **State:** fixed in part.

## How it showed

While etcd was recovered, the store answered 503 for the newest list alone, for 75 s. The revoked operator still restored volumes long after the store was well.

## Cause

That fix counted a refusal as damage, and went on. So it took a passing failure for final, which is one of the mistakes that we had set out to end.

## The fix

Each list that could not be read is tried again about once a minute, for as long as the node runs. What it holds is then merged, and stored in a new list if the newest lacks it. Until then the nodes' logs say once that it is unread.

## Test and cost

`RevocationArchive.AListThatWasWithheldIsReadOnceItIsBack`. One read a minute from each node for each such list. While the store withholds a list and etcd has forgotten it, its revocations do not hold, as in any outage of the store at a recovery.

[A second object, and a copy on each node,](one-lost-object-forgets-every-revocation.md#the-newest-list) have since closed that too: `RevocationArchive.OutlastsANewestListThatIsWithheld`.

## Failing closed

After a recovery, a revoked person still got in for as long as the store withheld the list, or refused listings.

etcd now notes when a node has listed and read the lists. In an adopted cluster without that note, a node shuts out each person whose certificate etcd does not list. A renewal lists one, so it serves as the operator's word, and the cluster file is never shut out.
Hosts and nodes are still let in: shutting them out would stop every application for one object. A node learns of the adoption at its next attempt, which can be a few seconds later.

The test is `Revocation.AListThatIsWithheldAfterARecoveryLetsNoUnlistedPersonIn`.
