# Used names filled one value in etcd

Found by a model in the first check of 0.2.0.

## How it showed

After about 24,000 different names of groups, deleted ones too, a new group could not ship. The failure was shown only with etcd's limit lowered.

## Cause

The roster is one value in etcd, and no name ever left it.

## Options

| Option | |
| --- | --- |
| Compress it | Only moves the limit |
| One key for each name | The bucket's roster, and every `restore --all` and adoption, would still grow with each deleted group |
| **A collection takes out the names whose deletion it has published** | No new format |

The danger is a name that is used again and is then not on the roster, since an adoption would drop that group. There were two ways to that:

- The name is taken again just before it goes. So the change expects each name's record in etcd to be the deletion still. A new group's leader replaces that record first, and reads the roster afterwards.
- A node remembers the names that it has seen there. It now asks again for a group's first catalogue, which every leader confirms before it commits another, and in each new era.

The record of the deletion stays, in a key of its own, so that the name's sequence numbers go on rising.

## Tests and cost

`Roster.HasNoDeletedGroupButEachThatTakesItsNameAgain` and `Roster.KeepsANameThatIsTakenAgainJustBeforeItWouldGo`.

A collection writes one version of the roster for each hundred names. The groups that exist at one time must still fit in the value.
If a past bucket has lost both its roster and all catalogues of a group that was later deleted, `adopt --as-of` can no longer name that group among the losses.
