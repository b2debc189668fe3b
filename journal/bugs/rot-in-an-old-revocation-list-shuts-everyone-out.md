# After etcd's recovery, rot in a superseded list of revocations shut people out

Found by a model tester. It came with `1d741f1a`, and was never released.

## How it showed

One bit of the older of two lists was flipped, and etcd was lost and recovered. An operator whom nobody had revoked was refused for good.

## Cause

The nodes trusted the bucket's revocations only if all of the last eight lists could be read, though each list includes the earlier ones.

## The fix

A readable newest list settles it. That alone would be unsafe: after an unreadable newest list a recovered node writes another, which may lack entries. So it first notes `revocations-partial` in etcd, and the doubt then lasts.

## Tests and cost

`RevocationArchive.ADamagedListLeavesDoubtOnlyIfNoLaterOneHasItsEntries`, and the case. If etcd is lost a second time, the note is lost too, and the partial list is trusted.
