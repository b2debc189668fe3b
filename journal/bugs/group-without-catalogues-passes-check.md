# A group that had lost its catalogues passed the check

Found by a model tester in the first check of 0.2.0.

## How it showed

With one group's catalogues gone, `check --from-store` found no damage, and `restore --all --from-store` exited with 0 without that group.

## Cause

Both skipped a name without a catalogue, as they must for a group that never had one. [The roster now tells them apart](adopt-drops-group-whose-catalogues-are-away.md).

## The fix

`find_catalogue` throws damage for a name that had a catalogue, so every reader follows. It asks for the catalogues once more after reading the roster, since the group may have begun in between.
A group of which only the first, empty catalogue is left used to pass as new, and is damage too. The check now names such a group and goes on with the others. It used to stop at the first.

A name that 0.2.0 entered is still skipped, since nothing in that bucket says whether it had a catalogue. The upgraded cluster enters each group again when its leader starts.

## Why the rest is a limit

It takes a bucket that no later release has shipped that group to, and a store that destroys every catalogue of the group. We looked for other evidence, and found none. 0.2.0 entered every name that it knew, so a sound bucket has such a name for each group that was deleted before it had a leader, or created just before a disaster.
Packs and timeline objects do not name their groups, and orphans are normal. So the damaged bucket is also a lawful one: a group that never began, beside what a dead node uploaded. Calling that state damage would fail sound buckets for good. Only `adopt`, after which the history would be freed, asks for consent.

## Test and cost

`StoreCheck.NamesAGroupThatHasLostItsCataloguesAndChecksTheOthers`. Asking the store for an unknown group also reads the roster.

## A second model's reading

The limit is accepted. Release 0.2.0 wrote that bucket, so no design can add evidence to it now, and a name without a catalogue is lawful there. The store has destroyed the group's only roots. Listing such names would only be a warning.
