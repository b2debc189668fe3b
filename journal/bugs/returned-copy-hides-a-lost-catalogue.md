# A returned copy hides a lost catalogue

The simulator found it: seed 4778 at `dbb4b5b4`. It is fixed.

## How it shows

A bucket goes back, and the objects that it lacks are copied into it. Soon after, both objects of a group's newest catalogue are missing. A restore of `latest` from the store alone then gives the point of the catalogue before, without a warning.
That point is exact, and has its true time. But later writes had been called shipped. It lasts until the cluster stores the catalogue again.

## Cause

A version without its `-copy` [shows that a newer one may be missing](../../docs/design/shipping.md#finding-the-newest-catalogue), unless the version before it still has one: that looks like a commit that is under way.
In the seed, the `-copy` of version 3 had come back with the copied objects, and version 5 was away. So version 4 passed for the newest.

## Options

| | |
| --- | --- |
| Doubt every version without its `-copy` | It would refuse `latest` in the midst of each commit, and for good if the cluster was lost just then |
| Have each commit delete the `-copy` of the version two before as well | It mends this seed, but not a copy that returns after the last commit |
| **Upload the `-copy` first, and doubt every version without one** | No commit then shows that state, so the alarm is raised only if an object is really missing. The second upload runs beside the commit's confirmation, so it costs no time |

A cluster of an earlier release that was lost between the two uploads of a commit leaves a version without its copy too. Nothing tells that from this bug, so `latest` is refused there, and the refusal names that version's newest point.

## The limit

If it is the copy of the very version before that is put back, and both objects of the newest are then lost, the catalogues are byte for byte those from before the commit. That is [the same limit](lost-catalogue-while-deletes-fail.md#why-this-is-a-limit) as where nothing can be deleted.

## Tests

`SeriesTest.ACopyThatHasReturnedDoesNotHideALostVersion`. `SeriesTest.NoCommitRaisesTheAlarmWhereverItsWriterDies` reads during 40 commits, and from every state that they pass through.

## A second model's reading

The limit is accepted. With that copy back and the newest version gone, the catalogues are those of a cluster that was lost just before its commit, where the older moment is the right `latest`. The store has destroyed what no node has. The test asserts the other cases.
