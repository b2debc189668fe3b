# `adopt` dropped a group whose catalogues were away

Found by a model tester in the first check of 0.2.0.

## How it showed

The store answered 404 for one group's catalogues while `adopt` ran. It exited with 0 and said nothing of that group. The first collection then deleted all its history.

## Cause

Adoption dropped every name without a catalogue, because the roster also named groups that had never shipped: a node entered all the names that it knew, before any had a catalogue.
It also took an older catalogue in silence when both objects of the newest were missing, though readers refuse `latest` in that state.

## Options

| Option | |
| --- | --- |
| Refuse for every name without a catalogue | A group that was created just before the disaster would call for consent to lose nothing, and `check` could not call the state damage |
| A second version of the roster, once the group has shipped | Two versions for each group, and three states of a name |
| **Enter a name only once its first catalogue is whole** | One version, as before. A second list tells these names from those that 0.2.0 entered |

`find_any_catalogue` now holds the one rule, for readers and for adoption. Adoption refuses with 6, before it fences anyone, and again after. `--accept-loss GROUP` takes what is left of that group, or
publishes a tombstone for it. The consent names groups, since a plain flag would also cover a group that goes away between the refusal and the second run.
A name that 0.2.0 entered, and that has no catalogue, needs consent too. Nobody can tell whether it had one.

A trap: a node recognises its bucket by comparing the stored roster with etcd's, byte for byte. With a field appended, no old roster would have matched. It now compares them decoded.

## Tests and cost

`Adoption.LeavesOutNoHistoryThatIsAwayUnlessThatIsAccepted` and `Adoption.DoesNotWaitForAGroupThatNeverHadACatalogue`.
A new group's first commit waits for the roster, about three round trips, which used to overlap with its first catalogue. The roster has each name twice.
Adoption now also asks for consent if only the newest `-copy` is lost, since that looks the same as a lost later version.
