# Sizing: details

Rare cases and exact rules that [the manual's page](../../docs/sizing.md) leaves out.

## How each figure is worked out

| Figure | How it is worked out |
| --- | --- |
| Backlog | What the burst writes beyond uplink × reduction, or beyond `--node-rate` × (nodes − 1) if that is less. One node ships all of a group. One burst a day is assumed. |
| Peak lag | The time to ship that backlog, plus the time that a batch waits to fill. |
| Exposure | The [pairs of nodes](../../docs/design/placement.md#copysets) whose loss at once would cost unshipped writes, with racks of equal size. `--copies 3` leaves none. |
| Journal size | Unreduced backlog × copies ÷ (nodes − 1) × 1.25 ÷ 0.6. That allows for one dead node, for uneven load, and for hosts being slowed from 60% of a journal. Leave an eighth more free on its disk: a failover on full journals needs it. |
| First copy | `--data` through what live writes leave of the uplink, at the ratio of data at rest, or through what they leave of the cores if that is slower. |
| The working set | 2 × `--working-set` ÷ (nodes − 1). The working set is the data that is rewritten again and again. Set it as `node.disk_cache`. |
| The index | 47 MB for each TB of `--data` and of retained writes, over the nodes. It comes on top of `--memory`. `node.index_memory` holds it to 4 GiB, past which the oldest data is no longer found as a duplicate. |
| Store | The first copy, every write for `--keep-all`, and for each thinned point what was written since the one before, up to `--changes` or the volumes' size. That limit is three times as high if writes reduce further than data at rest, since deltas keep their bases. Times 1.5 for garbage, and more if the prices or the uplink allow less rewriting. |
| | With [`--lock 14d`](../../docs/object-lock.md), all that is uploaded in that time too, and the requests that renew locks. |
| Billed as | Some stores bill each object for a minimum time. With `--minimum-storage 90d`, this is the store's size, plus all that may be deleted sooner than that. |
| Requests | Each pack, each [commit](../../docs/design/shipping.md#how-often-a-group-commits), each rewriting of a pack, and verifying every pack of `--working-set`, or else of `--data`, each time that a tier is [thinned](../../docs/retention.md#collection). Lists, copies and deletes count as writes. Commits depend on the number of groups, so give `--groups`. |
| Traffic | New packs, the rewriting that pays, reading what is rewritten, following the copies of deltas, and the scrub's sample. |

## Tiers

A shorter history is scaled up in proportion, so measure after a month for month-ends.

With `--measure` it compares each group's newest point with the one a tier's period before, for each tier of a day or more. That reads no data, but needs a config that may restore.
