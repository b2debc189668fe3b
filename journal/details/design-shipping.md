# Shipping: thresholds and rare cases

These go with [the design page](../../docs/design/shipping.md), which explains the rest. A *tick* is a record with no write in it.

## Uploads

The batcher takes *windows*, runs of unshipped records, from the groups whose writes have waited longest. A batch begins when a write has waited 15 s, or when the node has a batch's worth, at most 128 MiB.
It begins sooner once a journal is a quarter full, and at once for `wait --shipped` and when a gap opens or closes. Windows of several groups share its packs.
A group reduces better in long turns, so a batch's worth that is spread over many groups waits for up to 3 s more. A window grows by up to 16 MiB to take in the rest of a gzip file.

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

The fence shows which commit was the last. The new leader publishes that catalogue if the store lacks it, and checks that the store has nothing newer.

The fence takes about as long as a batch. So the new leader begins its batches at once, and only its commit waits for the fence. If the old leader has committed meanwhile, those batches are dropped.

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

| Lost, of the newest catalogue | A restore from the store alone |
| --- | --- |
| `N` | Uses `N-copy`, and misses nothing |
| `N-copy` | Restores the points that `N` has, but refuses `latest` and later times with exit code 6 |
| Both | Restores the points that the one before has, and refuses the same |
| Both, while the one before has its copy, as when that was put back | Takes the one before for the newest, unless a listing still shows `N` |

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

etcd names up to 16 objects of each group's last commit.

While the objects of a group's last commit are missing, that group ships nothing, and its lag is unknown. That ends when they are back, or when `varve check` records them as damage.

## The pause between commits

For example, 10 busy groups commit each batch at once, and 400 each commit every 20 s.

| The group | Its pause between commits |
| --- | --- |
| Takes writes | Long enough that the whole cluster makes about 20 commits a second. At most 20 s, and less with a small journal |
| Has an unshipped write that is 22 s old | A third of that, so that the pause does not take lag over 30 s |
| Is waited for, as by `wait --shipped` | None |
| Is idle. It still commits, so that recent times can be restored from the store alone | A tenth of the time that it has been idle, from 5 s to a minute. Longer if all idle groups together would upload over 8 KB/s |
| Is on a journal that is over a quarter full, and has taken an eighth of its size since the group's last release. Even one tick holds a whole segment | None, or 1 s if it is idle |

## Lag

Lag is the age of the oldest change that the published catalogue cannot return. Usually that is the oldest unshipped write. But a gap, a first copy or a silent
splitter can keep shipped writes from being restored, and lag then counts from the catalogue's newest point. While the store lacks the end of a gap, lag reaches back to its start.

Before a leader reports lag it commits an empty record to its log, so a deposed leader cannot answer. A leader that has not read the store yet says "unknown".
After the clocks have gone back, lag is measured on the leader's monotonic clock, or is unknown.

## Sharing the link

Nothing about the shares is stored. A minority of nodes that is cut off assumes that the others still use the link, so three nodes of twelve share a quarter of each limit.

The first node by name that answers works the shares out, with `divide_link` (`division.h`). Each node tells it what it has to move: ten times a second while it is busy, and otherwise once a second.

### Uploads

Too little under way leaves the link idle. Too much makes every pack late, which adds lag and frees the journals in lumps.
So amounts are measured in seconds of the link (`uplink.h`): at 100 MB/s, 1.5 s is 150 MB of packs.

| Situation | Who decides | Size of a batch | Allowed under way |
| --- | --- | --- | --- |
| The node's packs take at most 0.9 s more than the store's latency | The node, by the rate that it has seen | 1.5 s | 2.5 s |
| A pack took longer, so the link is full | The node joins a *queue*, and waits for its turn | About 0.6 s | 4.5 s, for all nodes in the queue together |

The time to reduce a batch, and two round trips, are added to the last column, since a batch does not use the link meanwhile.

In the queue, the next turn goes to the node with the oldest writes. No node may take over seven eighths of what is allowed, so one node's
slow path cannot idle the link. A group with a small backlog skips the queue if someone waits for it, as with `wait --shipped`. A node leaves the queue if it gets no answer, or if its packs stop
arriving. A cap in `store.uplink` is divided in proportion to the nodes' backlogs.

Some uploads can wait, such as compacted packs. No node begins one while any node's batches wait for the link with a write that is 20 s old, or with a journal that is a quarter full. They go on 5 s after that has ended.

### Reads

Upkeep shares the budget `store.background_reads` (`downlink.h`). The nodes that want some get equal shares, and each may also use what the others
leave. A request counts as at least 16 KiB.

| Purpose | Who | Without a restore | While a restore runs |
| --- | --- | --- | --- |
| Restore | `restore`, `serve`, `verify` and downloads | No limit | No limit |
| Ordered | Upkeep that a person asked for | No limit | Waits for the budget |
| Routine | The scrub, collection, refresh, and rebuilding the index | Waits for the budget | Waits for the budget |
| Optional | The reducer, fetching old frames to compare with | Uses the budget first | Uses the budget first |

Optional reads must starve neither collection nor shipping. So they take at most half of the budget while others wait for it. When their part is spent, the batch waits
until its oldest write is 10 s old. Then the read is skipped, and the data is stored as new.

While restores have 4 MiB of reads in flight, over all nodes, the budget is a twentieth of their rate, and at
least 1 MB/s. For example, a restore at 380 MB/s leaves upkeep 19 MB/s. A restore with `--from-store` bypasses the nodes, so upkeep cannot yield to it, and keeps its whole budget.
