# Upkeep that grows with the nodes

[The stress test](stress-of-0.5.0.md) named four parts of upkeep that did not grow with the cluster. Three are mended here, and the ledger is not.

## Last looks

With 200 groups that have tiers, collections took 86, 143, 229, 291 and 349 s, and 12 to 22 s without tiers. The collecting node took every look, four at a time. A small group's look is all round trips, and its periods also queued behind one lock for their verdicts.
`collector-bench` had missed it, since it turned the looks off. It now takes them, on a store that verifies in place with the real client's requests.

Sharing the groups among the nodes is easy. The hard part is that groups share packs, and each verdict is a billed write and a read of the whole pack inside the store.

| Who verifies a pack | |
| --- | --- |
| Each node that looks at one of its groups | Up to once for each node |
| The leader of each group, which wrote its packs | Once, until logs have moved. The bill would then depend on the cluster's past |
| The collecting node, for all | Once, but that is the one node again |
| **One node for each run of 1,024 serials** | Built. Once, and a small look asks few nodes. If that node fails, the one that asked does it |

- A node takes 16 small looks at a time, or four large ones, in the memory that the collecting node used before.
- Verdicts were forgotten past 100,000 packs, and looks that ran side by side repeated each other's. They are now a bit each, and a pack that is being verified is waited for.
- Each look carried the set of all the ledger's packs. That goes to each node once.
- A look remembers which packs are sound with all their bases, so its later periods ask for nothing.

`collector-bench --writers 12 --packs-in-hour 4 --pieces-in-pack 4` has 48 groups on 12 nodes, and begins with 37 days of periods to thin. These are one run each, in simulated time, before thinning was [made daily](thinning-once-a-day.md).

| | Before | After |
| --- | --- | --- |
| The first three collections | 1,231, 1,032 and 1,031 s | 308, 103 and 63 s |
| The fourth | 1,082 s, and still behind | 9 s, with nothing left to thin |
| The busiest node's share of the second one's requests | 72% | 10% |
| An hour's expiry; a day's | 1,076 s; 1,215 s, both still behind | 65 s; 203 s. Those include following 8 and 35 GB of copies |

What is left: a node keeps 64 MiB of directories. Past that, each group that needs a pack reads its directory again, though the pack is not verified again.

## The scrub

A collection handed out at most 50,000 packs, since those that await a result are in one value of etcd. An hour's share of 120 million is 167,000.

| Option | |
| --- | --- |
| Store the awaited packs as a stretch of the pass, with exceptions | No bound, but a new stored field, and two meanings of "awaited" |
| Scrub runs of serials, which encode as ranges | It changes the order in the midst of a pass, which would then skip packs |
| **Raise the bound to 250,000** | Built. A test shows that such an hour's share takes under 600 KiB |

## The index

It kept the hooks of deleted packs: by the stress test's sums it was full in five to eleven weeks, and then dropped its oldest generation, which has the first copy.

| Option | |
| --- | --- |
| Delete from the tables | Their size is fixed, so it frees nothing |
| Drop a generation once all its packs are dead | One lasting pack keeps 32 MiB |
| **Move the live hooks of a generation that is a quarter dead to the newest, and drop it** | Built. No new format, and at most a third more memory than the live hooks need. Spares go the same way |

Dead means condemned, which includes hollowed packs, since no new write may copy from those either. A cluster that has lost etcd takes every pack for condemned until it has adopted the bucket, so nothing is pruned before a first collection.
Packs that only old points need are not condemned, and keep their hooks. So a long retention can still fill the index: `varve plan` now gives its size, and for the sizing page's estate that is up to 7.1 GB a node, where the default allows 4.3. Past the limit the oldest generation still goes.

## The ledger

One node still holds the table, at 0.3 to 0.6 GB for 12 million packs, and only while it collects. Choosing candidates follows reaches in both directions across writers, and the proof and the sweep each ask it about any pack.
Sharing it by writer makes each of those a round among the nodes, with a new way to fail in the midst of a proof. That needs its own model, and was not begun. At 120 nodes it is the first limit.
