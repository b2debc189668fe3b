# A node without etcd calls a group deleted that has been made again

A lead from the model testers of 0.2.0, shown by the models that develop Varve. It is fixed.

## How it showed

One node is cut from etcd, and a group is deleted and made again under its name. `restore` exits with 1, "group g has been deleted", whenever it happens to ask that node for the catalogue.

## Cause

Without etcd a node turns a name into an id by what it last heard, so it gives the old group's catalogue, or an empty one with the old id. The reader then hears the new id from the leader, and takes the first id for the newer.
By reading, if the new group has neither a leader nor a catalogue in the store, the old group's shipped history would be given instead, with the warning that etcd is down. That was not tried.

## The fix

We first blamed the old group's leader, which went on answering to the name. That was [a bug too](deleted-groups-leader-answers-to-its-name.md), but this one stayed after its fix.

| Option | |
| --- | --- |
| Tell every node of a deletion | One that is paused or cut off does not hear it |
| Believe the store's catalogue if it has another id | Just after a group is made again, it is the store that has the old one |
| Let a reader that gets a catalogue without etcd ask the other nodes too | It would also find bookmarks, but doubles the wait of each restore while etcd is really down |
| Let that reader ask the nodes only whether they know the id to be deleted | Built |

They answer from memory, and an id is never used again, so one node's word is final. The reader then asks that node for the catalogue. If no node that answers has heard of the deletion, nothing tells it from an outage of etcd alone.

## Test

`WithoutEtcd.ANodeThatMissedADeletionDoesNotHideTheGroupThatWasMadeAgain`.

## Cost

One more call to each node when a command first gets a catalogue without etcd, and 1 s if one of them is silent.

## Why the rest was taken for a limit

Take two histories. In one, etcd went down and nothing else happened. In the other, the nodes that answer were first cut off, the group was deleted and made again elsewhere, and the store has heard of neither.
Every party that the reader can reach has the same bytes in both. So a rule that refuses the second refuses every restore by name while etcd is down. Never using a name again would not help, as the old group would still answer to it.
What is given is the old group's own history. Its unshipped moments are [unproven](../etcds-note.md), and it saves no more writes, since [a deletion seals it first](deleted-groups-leader-answers-to-its-name.md).

## A second model's reading

The limit is not accepted, and the row stays open. The argument needs a store that has not heard of the deletion, and a design can rule that out.
[`group delete` now marks the bucket](deleted-group-returns-after-adopt.md), and a name could stay taken until it has. A reader without etcd could then ask the store, which it needs for the data anyway. `ask_for_catalogue` asks only the nodes.

## The store as a witness

A node without etcd gives an empty catalogue if the store has none of the group that it knows. The reader now looks at why. If the store has that group's burial, or a live namesake that no node knows to be deleted, the name is refused, and the refusal names `--from-store`.
Giving the namesake instead would rest on a node's silence about its deletion. The test is `WithoutEtcd.TheStoreShowsADeletionThatNoNodeThatAnswersHasHeardOf`. It costs one look at the store, only without etcd and only for a group that has no catalogue there.

That left the case in which the store has heard of neither.

## The rule

**Without etcd, a name means only the group that has the store's newest catalogue of that name. A name is given out again only once that catalogue is a burial.**

So `group create` first buries the name's last group, and commits only if that record is unchanged. A reader refuses the empty catalogue of a node without etcd, and no longer asks why it is empty.

| For a group that never shipped a catalogue | |
| --- | --- |
| Store a burial for it too | Reasoned. It would need a place in the roster, and every `group create` would search the deleted placements for its name |
| Refuse it without etcd | Built. Nothing that the reader can reach says that the name is still its own |

Reading the code for this showed one more way in. A node that regained etcd in the midst of an answer took the id from memory and the catalogue from etcd, and gave the old group with no mark at all.
It now checks the name too, unless the record is that group's live catalogue.

The tests, each seen to fail first: `WithoutEtcd.ANameIsNotUsedAgainWhileTheStoreGivesItToTheOldGroup`, `ANameThatTheStoreHasNeverHeardOfIsNotTakenForTheOldGroup` and `ANodeThatRegainsEtcdWhileItAnswersDoesNotVouchForTheOldGroup`.

The cost: a name that has been used cannot be used again while the store is down, and a group that has shipped nothing cannot be restored while etcd is down.
A `group delete` that failed to reach the store says so, and until it has, such a reader still gets that group's own history. No other group has the name then.
