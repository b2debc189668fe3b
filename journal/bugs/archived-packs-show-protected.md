# Packs in an archive class left `status` green

Found by a model tester in the first check of 0.2.0.

## How it showed

A lifecycle rule moved packs to an archive class. `restore` and `check` failed, and `status` said `protected`, with nothing to attend to.

## Cause

`InvalidObjectState` was a denial like any other. It ended the check before that had recorded anything.

## The fix

It is a refusal of that object, as [rot is](rotten-object-is-never-healed.md). A check or the scrub names the pack with the store's reason, records it, and heals the present. Its bases are held. Recording only that a check had failed would not have said which points are affected.

Our first form passed its tests and still failed the tester's case. Before a check, and before a commit, a node asks whether the bucket has the last commit's objects, and that question threw. A refused object now counts as there.

## Tests and cost

`S3QuirksTest.TellsAnObjectThatIsRefusedFromAnOutage` covers the answer, and `Absence.AnArchivedPackIsNamedAndStopsNeitherShippingNorCollection` what follows. No store that we can run has an archive class.
If all packs are archived, every volume is copied again from its primary.
