# A returned copy hides a lost catalogue

The simulator found it: seed 4778 at `dbb4b5b4`. It is open.

## How it shows

A bucket goes back, and the objects that it lacks are copied into it. Soon after, both objects of a group's newest catalogue are missing. A restore of `latest` from the store alone then gives the point of the catalogue before, without a warning.
That point is exact, and has its true time. But later writes had been called shipped. It lasts until the cluster stores the catalogue again.

## Cause

A version without its `-copy` [shows that a newer one may be missing](../../docs/design/shipping.md#finding-the-newest-catalogue), unless the version before it still has one: that looks like a commit that is under way.
In the seed, the `-copy` of version 3 had come back with the copied objects, and version 5 was away. So version 4 passed for the newest.

## Options

Neither was tried.

| | |
| --- | --- |
| Doubt every version without its `-copy` | It would refuse `latest` in the midst of each commit, and for good if the cluster was lost just then |
| Have each commit delete the `-copy` of the version two before as well | It mends this seed, but not a copy that returns after the last commit |

## Test

`KnownIssue.ReturnedCopyHidesALostCatalogue` is expected to fail.
