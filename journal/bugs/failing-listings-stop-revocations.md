# While listings failed, revocations were neither stored nor read back

Found by a model tester of the fixes. [The fix for a lost list](one-lost-object-forgets-every-revocation.md) had brought it, and it was never released. **State:** fixed in part.

## How it showed

The store failed its listings, and served all else. `revoke` exited with 3, and after etcd's recovery a revoked operator restored volumes.

## Cause

That fix began the search with a listing, and let its error through. The store's interface says that nothing right may depend on one, and the catalogues' search already follows that. We had read both, and reasoned that a failed listing was no worse than a failed read.

## The fix

A listing gets 3 s, and the search goes on without it. It is tried again each minute until one has worked, so a hole hides the later lists only for as long as listings fail.

## Test and cost

`RevocationArchive.DoesWithoutListingsAndTriesThemAgain`. While listings fail, `revoke` takes 3 s longer.

[A second object, and a copy on each node,](one-lost-object-forgets-every-revocation.md#the-newest-list) have since closed that too: `RevocationArchive.OutlastsALostListWhileListingsFail`.
