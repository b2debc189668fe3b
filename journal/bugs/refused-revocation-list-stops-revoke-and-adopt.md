# A list of revocations that the store refused stopped `revoke` and `adopt`

Found by a model tester of the operator's tools.

## How it showed

The store answered 403 InvalidObjectState for the newest list. Every later `revoke` exited with 3. After etcd's recovery `adopt` never answered, since it waits for the revocations, and the revoked got in again.

## Cause

The archive went on past a damaged list, but took a refused one for an outage. Catalogues and labels had been taught that difference, and this reader was missed.
Nor did anyone store a damaged list again: running nodes remembered what it had held, and so saw no news.

## The fix

A list that is refused counts as damaged. If the newest cannot be read, the next number gets all that is known. Overwriting it would destroy what may yet come back from an archive.
The same search for the mistake found [the label in `adopt`](adopt-fails-on-a-refused-label.md).

## Test and cost

`RevocationArchive.AListThatCannotBeReadIsStoredAgain`. One more small object for each that is spoiled.
