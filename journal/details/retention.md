# Retention: rarer cases

[The manual's page](../../docs/retention.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## Bookmarks and tiers

A longer `--keep-all` also keeps the points that were thinned before, until they are that old. `bisect` keeps every moment from `--good` on.

Bookmarks need etcd but not the store, and reach the store a few seconds later, or with the next commit under a backlog.

`bookmark create` exits with 4 if the present needs the word of a host that stays silent for 12 s. It warns while a comparison has yet to prove its moment. A deleted name can be used again once its deletion has reached the store; `bookmark create` waits for that.

A group has at most 4,096 bookmarks, and expired and scheduled ones make room for new ones: last the frozen ones that a tier keeps, of the finest tier first.

The delay of expiry after a clock's jump, or a time in which the cluster was off, ends after one to two times the group's longest retention.

## Collection

It runs ten times within the shortest `--keep-all`. The emptiest packs are compacted first. That work waits while lag is over 20 s for want of the uplink; deleting does not.

New writes are not deduplicated against a pack that has been rewritten, until [refresh](../../docs/design/history.md#refresh) gathers what is left of many into a new one.

A write is read and verified in pieces of up to 256 KiB, so a piece stays until all of it has been overwritten.

`group delete` needs one of the group's nodes, which ends its writes, unless all have been removed. It succeeds once the bucket shows the deletion. If the store takes no uploads, it deletes the group and then fails. Until the next collection, `--from-store` and `adopt` then still find the group. Its name is free only once the bucket shows the deletion, which `group create` sees to.

A retained point also keeps parts of expired versions, since a database's pages are stored as differences from earlier ones. [`varve plan`](../../docs/sizing.md) allows for that.
A collection's [cost](../../docs/performance.md#collection) follows what has changed since the last one, except that the first after an adoption reads all history.

Packs that are partly needed are compacted. Nodes do that in the background, with a quarter of their cores and the uplink's spare capacity.

## Damage

A check also runs after each collection while some group is not healed. A pass of the scrub counts as whole only when each of its packs has a result.

An object that the store keeps refusing while it sends others counts as damaged, for every command. Stores do that for one that has rotted, is in an archive class, or has another owner. The first read of it can take 20 s.

If a refused pack is stored again from the journals, the refused object is kept, since it may come back. `varve gc` names it.

| Damaged or missing | What follows | What to do |
| --- | --- | --- |
| A pack whose writes are all still in a journal | It is stored again, and no point is spoiled. A journal keeps shipped writes, also across restarts, until it needs their room: up to 8 GiB of them, or a quarter of its size if that is more. That ends once thinning has dropped those writes, or the pack has been rewritten seven times. | Nothing. |
| Any other pack | It is named, with the time from which it may spoil each group's points. Nothing new is deduplicated against it, and the ranges that the present needs from it are copied again from the primary, so later points are whole. | Put it back if the bucket keeps versions, and run `varve check`. Or [heal it from a mirror](../../docs/mirror.md#healing). Otherwise the spoiled points fail with 6 until they expire. |
| Any other timeline object | It is named, with the times between which it may spoil points. If the present needs it, what it covered is copied again from the primary (for a segment, the whole volumes that it changed), and a fresh checkpoint makes later points whole. | The same. If it was away for over 192 commits, one more point may be retained, on which later ones lean. |
| A timeline's list of thinned points | It is stored again from its copy. If it was lost before this cluster could copy it, it is made from the policies that have applied and the pinned bookmarks. While the store only refuses it, that waits until you delete it. | Nothing. |
| The bucket's label, or one of its three stamps | Its cluster writes it again. Restores and `adopt` do without them. | Nothing. If two stamps are lost at once, or any of the four before there is history, shipping waits for `varve adopt`. |
| One object of the list of groups, or the newest catalogue but not its `-copy` | Each is stored twice, and the other object serves. The next check or collection stores both again, as does the group's next commit. | Nothing. |
| Both objects of the newest catalogue, or just the one whose key ends in `-copy` | A reader with only the bucket cannot tell which catalogue is the newest. Until the cluster stores them again, `latest`, later times and unknown bookmarks fail with 6 under `--from-store`. The nearest point that works is named. | With no cluster left: put them back if the bucket keeps versions, or restore that point. |

The first collection that meets a lost object fails with 6 or names it as left for later, and later ones go on. Groups with `--keep` tiers are not thinned until a check has found which points it spoils, so that each period keeps a whole point if it has one. With more than 1,000 lost objects that no check has recorded, nothing is collected.

The spoiled times in `group show` run from the first point that needs the object until the present was healed, so some points among them may be whole. With `--from-store` it has no such list: use `check --from-store`.

A group whose catalogues are all missing is damage too: `check --from-store` names it, and restoring it fails with 6. A lost list of groups is made up for by listing the bucket.

An object that is still in a node's `upload_cache` is stored again, and no point is spoiled.

`varve adopt` fails with 6 if a group's newest catalogue may be lost. Put it back, or add `--accept-loss GROUP`. A group with no catalogue left then counts as deleted.

## Whose bucket

`wait --shipped` never succeeds for a write that the adopter does not have. A second cluster that is merely pointed at the bucket ships and collects nothing either, also if the label is lost.

A node that has just started compares each group with the bucket before it answers for it. So if the store is down at that time, a restore fails with 3.

## Calendar tiers

| When | Then |
| --- | --- |
| The period ends in a gap, or in doubt | It keeps the last exact point before that. One that has no point keeps none |
| Its point is damaged | A whole one is kept too: the last before the damage if that is known in time, or else the first after it |
| The tier is kept for `7y` or `3mo` | A point stays until that many years or months of the calendar have passed since its period ended |
| You add the tier | It keeps the last of what each past period still has |
| You change the zone, or a node has other rules for it | That applies from the last thinning on. Periods that have ended keep their points |
| The group's leader lacks the zone | Nothing of that group is thinned, and `varve gc` and `status` say why. Install `tzdata`, and restart the node |

A node reads its zones once, so restart it after an update of `tzdata` that changes yours. Debian's rules reach to 2037.

A zone's changes of the clocks are followed.
