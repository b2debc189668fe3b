# Collection: thresholds and rare cases

These go with [the design page](../../docs/design/collection.md), which explains the rest. *Hollow* is the code's word for compacting a pack, and *lean on* means to need another pack as a base.

## The ledger

| Part | Holds | Why an old one is still safe |
| --- | --- | --- |
| A *sheet* | The marks for up to 32 closed [spans](../../docs/design/history.md) of a group: their timeline objects, and which *cells* (128 bytes) of each pack their retained moments need | Closed spans are never rewritten, and retention only drops moments. So an old sheet marks too much, never too little |
| The *table* | For each pack: its size, its version, and its *reach*, a few ranges of pack ids that include all its bases | A pack never gains a base |

Moments expire all the time, and making a sheet again for each would cost too much. So the older its spans are, the longer an outdated sheet is left: a 32nd of the time for which
they had been past `--keep-all` when it was made. For example, if that was 32 days, it is left for a day. It thus keeps about 3% too much at worst. A pin may be older than a sheet, and retain more. It then gets sheets of its own, which go when it does. A part of the ledger that is lost, damaged or not there yet is worked out again.

The sweep first saves the ledger's new sheets, and makes sure that no earlier collection can save its own, so that no sheet names a deleted pack.

## Choosing candidates

A pack is *sparse* if at most three quarters of it are marked, or if it is worth hollowing again. The candidates are:
- sparse packs that have no marks left, or have lost the marks of over a 32nd of their cells since they were last examined. `varve gc` adds those that only the prices then kept from being hollowed;
- the sparse packs that those copy from, since less of them may be needed now;
- partly dead packs that may copy from any of these, since a base may be needed only by those dead parts.

## Condemning

Deleted groups get an empty catalogue in step 1.

Step 6 condemns the dead candidates, those to be [hollowed](../../docs/design/collection.md#hollowing), and the orphans: every id that a node has taken for an object, and that is neither marked nor in the table.
The list is in etcd, at a bit or less for each object, and nodes read only its changes. What is condemned stays so.

Step 1 is an ordinary commit, which fails if the policy was changed or a bookmark was pinned meanwhile. If a node does not answer in step 2, its uncommitted objects are condemned, and it has to store those writes again. Step 3 reads the ledger, the catalogues, and then the pins. Step 8 also confirms that etcd is current.

Each change of the condemned list raises its *generation*, and a commit fails unless it was checked against the present one.

## Turns and listings

Nodes take turns, but any number may safely collect at once, and the next collection finishes what a dead one began. One that finds more candidates or garbage than its memory allows is followed
by another at once. A `gc` takes the turn of a node that has been silent for 3 s, and a routine collection after 8 s. A node that finds its turn taken stops. A `gc` is dropped if its command has gone when its turn comes. It puts routine collections off for three periods at most, since only those scrub and heal. Healing takes no turn, since it may wait long for hosts: it only puts off routine collections.

Ids are consecutive, so most garbage is found without a listing. One is needed only for the last orphans of a dead process, and for what an interrupted sweep left. A bucket of
over 50,000 objects is listed whole only once a day.

A bucket that refuses uploads cannot take the catalogues of steps 1 and 8. The collection then thins nothing, treats the bucket's own
newest catalogues as pins, and frees deleted groups and what had expired before. If that makes room, a whole collection follows.

## Writers

An object's id is a *writer* and a serial number. Each run of a node picks a random writer, and *enrols* it before it uploads: that gives the writer a key in the
condemned list. All objects of a writer without a key count as condemned.

The list would otherwise grow with every restart. So a collection *retires* a writer that neither runs nor has an object in the store, by deleting its key. A retired
writer never comes back, since a node enrols each id only once, and condemning makes no key. If the node was only paused, its commit is refused, and it enrols another.

## Hollowing

A piece names its place in a pack's *content*, not in its stored bytes. So a half-dead pack is stored again with zeros for what
nothing needs, and no timeline or delta changes. It is condemned first, so what is needed of it only shrinks, and every version
holds all of that. Each version has a new key, allotted in etcd, which remembers it even if the store loses it. There are seven such keys, and an upload that fails uses one up. So hollowing takes none past the sixth, and healing may store the seventh any number of times. Each of those uploads has a size of its own, so a listing tells them apart. What is needed is read from the new version and compared
with the old before it is sent, and the old version is deleted once one listing has shown both. Two requests could meet two disks of the store, but one cannot.
If the listing is late, the store is asked to copy both into one multipart upload, which also lies on one disk. Where it cannot, a node waits two minutes for the listing. After that it is left to a later collection, which first reads the higher version and finds it sound.

| The pack has been hollowed | Never | Once or twice | 3 times | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| It is hollowed once this much of what it holds is needed | 75% | 85% | 70% | 50% | 25% |

A routine collection also asks [whether it pays](../../docs/upkeep.md#prices) (`node/collect/economy.h`). If at most half of a pack is needed, only the frames and strips that hold that are downloaded.
An [upkeep node](../../docs/upkeep.md#a-node-beside-the-bucket) takes over the download and the upload, and the job's node keeps every step in etcd, and the deletion.

Since what is needed only shrinks, a job to hollow a pack stays right however long it waits. Each node has a queue of them, deadest first,
and works through it between collections, on one thread for each four cores. It [yields the uplink](../../docs/design/shipping.md#sharing-the-link) to a node that falls behind. The queue is in
memory: the next collection hands a dead node's share out again. When etcd forgets the versions of deleted packs, all earlier jobs become void, so that is put off while any wait.

Compaction leaves as many objects as before. Packs of which the present needs only a remnant are merged by [refresh](../../docs/design/history.md#refresh).

## The bases of deltas

A pack's directory says only which whole frames it copies from. A database's pages copy a little from nearly every old frame, so that alone would free almost nothing. So where a base lies
in a candidate, the nodes fetch the frame that copies from it, and mark only the bytes that are copied. A node takes one writer's packs at a time, newest first, or up to eight writers that have few. Copies lead to older packs, mostly
the same writer's, so most frames are fetched only once. Step 7 does the same for what was committed meanwhile. Automatic collections do this, and look
inside sparse packs, only often enough to use 5% of the downlink, or 60% if downloads are free. With an upkeep node they always do.

Three rules keep a chain of dead bases short:

| Rule | So |
| --- | --- |
| A byte is at most [two other packs](../../docs/design/reduction.md#what-a-read-costs) from its literal | A retained byte keeps dead bytes in at most two other packs |
| A compacted pack stays condemned | New deltas do not depend on thinned history, and each chain starts again within about `--keep-all` |
| Refresh stores an old delta whole, once little else needs its bases | Data that is never rewritten does not keep old packs for ever |

A delta that only a retained point shows is never made again, so its dead bases stay until that point expires.

## Memory

Marks are Roaring bitmaps of cells, for each pack. If they outgrow 128 MiB, a random share of the packs gets only one bit each, which says whether any of
the pack is needed. Such a pack can still be deleted, but is not hollowed until a later collection. Following copies keeps marks for each depth of base, of up to 64 MiB each. The collecting node also holds
the table, at 24 bytes for each pack and 24 for each run of its reach.

## Checks

A *check*, such as `varve check`, looks for lost and damaged objects. It pins the catalogues, and shares four kinds of work among the nodes: surveying catalogues, walking timelines, verifying
packs, and reading pieces back. The pieces of all groups are sorted by pack first. A node only says whether its share is sound; the
checking node goes over a share itself if it is not, or if that node falls silent. Commits may lean on a damaged pack until it is
condemned, so a check that condemns one looks at the newest catalogues again.

## Damage

When a timeline object is lost, a walk skips it, and still marks all that a reader can reach: the moments before a lost segment, and the ranges beside a lost
block. What only the lost object referred to cannot be marked. So a *hold* keeps everything that was stored when the loss was first seen, in case someone puts the object back.
It ends when nothing needs that object, or with `gc --accept-loss`.
If a pack was rebuilt without text that a needed pack may copy, its earlier version still counts as lost. Once that is back, only the packs that it copies from are kept and locked for it. One of those that is absent counts as lost too.

A directory rightly names bases that were swept, since only dead bytes copied from them. So a base's absence says nothing by itself. It gets an entry in the table like any other pack. If a collection's
proof reaches it, every copy that can lead to it is followed again from the retained points, byte by byte. Marks are rounded, so if that reaches the base, the pieces that may lean on it are read without it. If one fails, the base is lost: it calls for a hold and a check. Any other is dead, and leaves the table.

| Lost | Cure | Code |
| --- | --- | --- |
| A pack, while journals have its writes | Stored again as its next version, or as its last once more. That copies from nothing. The segments say where each write lay in it, until thinning drops them. The text of its folds is left out, so the packs that copy from that are stored again first. If no journal has their writes, the damaged version stays for what text it still has, and they are damaged for the rest. It waits while a newly lost timeline object may name more of it | `node/collect/rebuild.cc` |
| A segment or block that the present needs | The leader works out which ranges are unknown, and splitters copy those. Once later changes cover them, it closes the span as it is, and starts the next from one new layer | `stored/timeline/mend.cc` |

A splitter may be down, and the open span must not grow for ever while it waits for that copy. If it grows too long, the new layer is made at once, and maps the unknown ranges
to a pack that does not exist. Reading those fails, and they are healed like any lost pack.

The moment just before that checkpoint is its *fallback* (`stored/timeline/fallbacks.cc`). It has the same bytes in those ranges, so readers and checks follow them there, and every point is whole once the object is back.
Thinning retains the fallback for as long as a retained moment shows such a range. There is none while the span's newest segment is lost too, so the checkpoint then waits for another commit.

| Lost | Cure | Code |
| --- | --- | --- |
| A catalogue, the roster, the label or a stamp | It is written again from etcd | `node/catalogue/ownership.cc` |
| An object that a node has among its recent uploads | It is put back, unless the pack has been compacted since | `heal.cc` |
| Any other pack | Splitters copy the ranges that the present needs from it | `heal.cc` |

## Checkpoints without a fallback

Earlier releases also made checkpoints without a fallback. So before a collection first thins a group, and again after `adopt`, it searches the timeline and *links* each to the span before it (`node/collect/old_checkpoints.cc`).
If a lost page stops that search, the group is not thinned until the page is back, or is given up with `varve gc --accept-loss`.
A check links them too. Linking retains the moments on both sides of the span's last record, and the span is then kept and read to its end.

## Thinning and damage

| Situation | What a collection does |
| --- | --- |
| The last whole listing is younger than each group's `--keep-all`, as is usual | It thins |
| It is older, as after `--keep-all` was shortened | It first runs a collection that thins nothing, and lists the bucket |
| A needed object is missing or cut short, and no check has looked at that | It records the loss, and leaves the groups that have tiers as they are |
| A check has found which stretches are spoiled | It keeps each period's first point, and its first outside those stretches |

A stretch ends when the check ran, though the application may have covered the lost data long before. So the check also bisects for an early moment that needs no damaged pack, and thinning keeps that.
The leader copies the stretches into its catalogue, where readers of the store find them.

No listing shows rot. But a moment can be whole after a spoiled point only if it has overwritten what is damaged. So the collector takes a *last look* (`node/collect/last_look.cc`): it asks the leader
for its plan, and reads back what the moments that would go have overwritten of the point before them. The leader then drops no more than that plan. If the reading fails, the damage is put on record, with
the first of those moments that can be read. That *stand-in* stays for as long as the record, and is listed as restorable unless a check finds that it may need a damaged pack. Pieces are not downloaded if the store [finds their packs intact](../../docs/upkeep.md#the-stores-own-checksums), and all their bases (`node/collect/sound_packs.cc`). Otherwise a look downloads and opens their frames and those of their bases, each once (`sound_frames.cc`). It rebuilds only the pieces that may lead to one that fails. No moment goes unread: after a 24th of the time between two thinnings, or a minute if that is more, a routine look begins no further period, and those stay whole until the next.

The last point of a calendar's period is treated as the first of the next. Where those periods end is in the catalogue: each thinning adds the zone's offsets up to its own time, and none changes earlier ones. So no node's `tzdata` can move a point that is kept.

The nodes share these *last looks* by group (`looks.h`). Where the store can verify a pack itself, nothing is downloaded, and one node has that done for all the groups that need the pack (`looker.h`).
A verdict serves only its own collection. A look verifies most of a group's working set however few moments go, so routine collections thin a group with tiers only once in a third of its `--keep-all`, and at least daily (`pace.h`).

## Starting over

If the bucket has been emptied, the same cluster can begin again with `adopt`, in a new [era](../../docs/design/shipping.md#when-another-cluster-adopts-the-bucket) (`node/collect/start_over.cc`). It first retires every writer, so that no commit can
lean on a lost pack that some cache remembers. Each leader then appends a snapshot in which every volume is in its first copy, and the
group's catalogue is replaced by one with an empty timeline that begins there. The splitters are told that the cluster has lost their
writes, as after losing every copy of a log.

Starting over must never discard history that is still there. So it first asks the bucket for each group's segments and layers. It only labels the bucket again if all are there, if one is there that is over a minute
older than its group's last commit, or if one is there while a later one is missing. Other young ones prove nothing, since a cluster goes on committing to an emptied bucket until it notices.

## Adoption

When a new cluster adopts the bucket, the old one may be in the middle of a collection. The new cluster writes its label, and only then reads the catalogues. The old collector
publishes its catalogues, checks the label, and only then deletes. So it deletes nothing that the adopted catalogues need.

It may still delete or compact other packs, so new writes must not refer to those. The new cluster therefore condemns every old object, except the packs that the catalogues
name and that are not being compacted (`adoption.h`). It can tell those, since a collector leaves a note in the bucket before it compacts a pack.

An adopter refuses if a catalogue may be missing (`node/collect/inheritance.cc`).
