# `adopt` leaves out a group that only the journals have

**Found by** a model tester. **State:** fixed.

## How it showed

A group was made and protected while the store was down, and then etcd was lost. `adopt` said nothing of it, and its saved writes were in no point. Its records stayed in the journals, so those nodes could not be drained.

## Cause

An adoption looked for tails only of the groups that the bucket names.

## Fix

It asks each node which logs it holds. A log that the bucket does not know, and whose first record is there, has never been released, so the journals have all of it. It is adopted from the empty state. No record has a group's name, so it is called `found-ID`, and gets the default policy.

Making `group create` wait for the bucket would bar it in an outage. Putting the name into the log would change the records of every group.

An unknown log that lacks its start is left alone, since it may belong to another bucket. Once an adoption has ended without it, it no longer counts among the logs that its node holds, so the node can be drained. Its records stay on that disk. Before the adoption it still counts, as it may be all that is left of saved writes.

## Cost

The name, the policy and the bookmarks are lost, and `adopt` says so. A group that was deleted while one of its nodes was down can come back under such a name.

## Test

`InheritedTail.OfAGroupThatNeverReachedTheBucketIsKeptUnderANewName`, `InheritedTail.ThatNoGroupCanTakeKeepsNoNodeFromBeingDrained`, and `tests/known_issues/fixed/adopt-leaves-out-a-group-that-only-journals-have.py`.
