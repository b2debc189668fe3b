# Upkeep: rarer cases

[The manual's page](../../docs/upkeep.md) has what most users need. These are the details that it leaves out, as of 0.6.0.

## The store's own checksums

| Case | What happens |
| --- | --- |
| A store that answers only with MD5, such as MinIO | A node learns that at its first copy, and from then on computes that sum of its uploads too. What it has uploaded between its start and then is checked by downloading |
| A store that copies no range of an object of up to 5 MiB | Those packs are downloaded, and the larger ones are still copied |
| New writes | A pack is checked in this way when new writes first copy from it, and every six hours while they do. A store that cannot do that has up to 16 KiB a second downloaded for it by each node |

Packs of earlier releases are downloaded. Thinning then downloads each frame that it needs once for each group.

The copy leaves out the last byte, so the store must really read the data. The scrub still downloads one pack in 32.

Where the store cannot verify packs, they are downloaded. The scrub then keeps to 5% of `store.uplink`, or 60% if downloads are free, so a pass may take over a month. Thinning can fill the link, and keeps more history while it is behind.

## The upkeep node

It compacts packs, follows the copies of deltas, reads points back for thinning, and scrubs. It never leads, votes or counts as a clock. It only answers the nodes, so it is fenced when they are. It reads the revocations from the bucket before it opens its port, and every 2 s after that.

If the upkeep node is dead, slow, of another protocol, reads another bucket, or may not write there, the nodes go on by their own prices, and `status` says `upkeep-node-unused`.

## Lifecycle rules

`doctor` and `status` read Amazon's and Google's form, and also name a rule whose action they do not know. `status` says how many damaged objects are only archived.

Without `s3:GetLifecycleConfiguration`, the keys see only a rule that expires the latest upload. Objects that are archived already count as damage.

## Prices

At the defaults and 30 days of retention, a pack is compacted once only a fifth of it is needed. Longer retention and cheaper downloads raise that share, up to three quarters.

`varve gc` ignores prices, and compacts every pack of which [enough is dead](../../docs/design/collection.md#hollowing).
