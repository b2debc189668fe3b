# Shipping: thresholds and rare cases

These go with [the design page](../../docs/design/shipping.md), which explains the rest. A *tick* is a record with no write in it.

## Uploads

First each pack is read back, and each write's pieces are compared with its host's checksum. A batch that fails is dropped and reported, and the node stores writes as they came for a minute.
Packs are retried for as long as it takes. The writes' bytes leave memory once they are reduced, but stay in the journals.
Before any upload the node moves its key `uploads/NODE` in etcd. If that is not as it remembers, its machine may have gone back to a snapshot, and it takes new names for its objects.

## Commits

3. **Timeline.** Each group commits on its own, so one that is stuck holds up no other. It adds to its timeline every
   window whose packs, and their bases, are stored. If none is ready, it saves a round trip: it uploads the next window's timeline while those packs are still on
   their way. That is safe, because nothing names the timeline before step 4. A segment is decoded and compared before it is sent.
4. **Commit.** Once those packs are stored, and [the bucket shows them](../../docs/design/shipping.md#is-it-still-the-same-bucket), one transaction in etcd replaces the group's catalogue. It fails if the catalogue, the bookmarks or the
   [condemned list](../../docs/design/collection.md) have changed since this leader read them.
   Every ten minutes, a node first reads one of the new pieces through the store.

## After a failover

While a backlog is waited for, as a new leader's is, commits overlap: the next timeline is uploaded while the last catalogue is published, and the bucket is examined while that is confirmed.
If the last leader did not live to ship what it had found, the next one compares its batches only with its own node's caches until it has committed. Fetching the dead leader's packs would leave it no time either.

## Finding the newest catalogue

A reader that has only the bucket must find the highest number, and a listing may be stale or refused. So it starts from the highest number that a
listing shows, or from zero, and asks for keys by name until it finds nothing newer. Each round asks for:

- the next number, and the next *round numbers*: the next multiple of each of 32, 1,024, 32,768, 2²⁰ and 2⁴⁰;
- the same again from each of those, in case one object is lost;
- further steps, to climb faster. From 70 those are 71 to 86. From the round number 96 they are the 31 numbers 128, 160 and so on, or once those are known to be missing, 97 to 127.

Collection deletes old versions, but keeps the round numbers that lead up to the newest, about 64 of them. So if anything newer exists, one of those
requests finds it. For example, if the listing shows 70 and the newest is 1,100, the first round finds 1,024 and 1,056, and the second 1,088. A bad listing costs
rounds, never the answer. The *roster*, the list of the groups' names, is published in the same way. A name enters it once its first catalogue is whole, so a name without one is damage. It leaves at the collection that frees its deleted group. A node knows from etcd which number to expect, and checks it in one round trip.

Each version is stored twice, first as `N-copy` and then as `N`, so no commit leaves an `N` without its copy. Either object has the whole catalogue. If both objects of the newest version
are lost, a reader must not take the one before for the newest. So before a commit is called shipped, its node deletes the `-copy` of the version before. If the store
refuses that, the node writes an empty object over it, which counts as none. If it refuses both, the node adds an object with `-old` in place of `-copy`. So when the highest version has that, or lacks its copy, a newer one may be missing.

## Proving the bucket

| When | The leader looks for | If it is missing |
| --- | --- | --- |
| Before a commit with new objects | Those objects, and each base that this node has not seen there before | It is condemned, and the writes are reduced again from the journal |
| | Rot in a base that this node has not verified for six hours, for up to 5 s | The same, and a check begins |
| | With `store.verify_bases`, rot in any base that it has not read since the commit's writes were saved, however long that takes | The same |
| | The last catalogue | It fences again |
| | Two of the three stamps | Nothing is committed |
| Before a group's first changes | The whole proof below, and an object of any other group that has stored some | Nothing is committed |
| At a fence | The committed catalogue | It is published again, but only if the record's objects are there |
| After publishing | The catalogue before | The stamps and the record's objects must be there. The numbers that lead to the new one are filled in with its content |
| | The commit's new objects | Nothing is released |
| | The new catalogue, and again if the bucket was proved only later | Nothing is released |
| Once a minute, with a commit | Whether the other nodes see its newest object, each through its own settings | If more nodes lack it than see it, this node ships nothing |
| If none of them answers, every 10 s | The latest commits of up to 16 groups, as etcd has them | This node ships nothing |

A group that has shipped nothing has no commit to look for, so the cluster itself leaves three *stamps* in the bucket (`node/catalogue/stamps.h`). They are small objects with
random names, and etcd has the names. The bucket is the cluster's if it has the label and all three, or two and over half of up to 16 objects of history, drawn at random from those that etcd names. So once there is history, one lost object
or folder stops nothing, and an unfinished copy does not pass. A stamp is stored by a multipart upload, whose id only one disk knows, so requests that are delivered again cannot put it in an empty bucket. A store without those is refused. A lost one gets a new name, which etcd takes only if no other node has changed the stamps meanwhile.
A cluster that has no stamps yet makes them in a bucket that has its label or its roster, or in a new one.

## The pause between commits

| The group | Its pause between commits |
| --- | --- |
| Is on a journal that is over a quarter full, and has taken an eighth of its size since the group's last release. Even one tick holds a whole segment | None, or 1 s if it is idle |
