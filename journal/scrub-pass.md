# A pass of the scrub that ends, and counts only results

## The problem

The scrub took packs in the order of their ids, and moved its cursor when it handed them out. So it [chased a busy node for ever](bugs/scrub-chases-a-busy-node-for-ever.md), and [counted packs that nobody read](bugs/scrub-counts-packs-that-it-never-read.md).
Timelines were read by chance, which leaves 1/e of them, 37%, unread in any 30 days.

## Options for a fixed end

| Option | Verdict |
| --- | --- |
| Keep the set of packs from the pass's start | Megabytes in etcd for a large bucket |
| Keep each writer's last serial | Writers have no bound, and short-lived packs make a pass's length erratic |
| **Go in the order of the ids' checksums** | Chosen. One number. New packs fall evenly around the cursor, so a share of the packs is that share of the way, and each lasting pack has its turn at a steady interval |

## Results

Moving the cursor only over packs with results would let one pack that gets no answer stop the scrub. So the cursor moves on, and the collector's status lists the packs that are awaited, up to 50,000.
Each collection hands out again those that no node has. A pass is whole when none of its packs is awaited.

A node puts damage on record in etcd before it reports a result, and begins a check at once, since the journals may still have the pack's writes. A pack that is absent may only have been swept, so that stays a suspect in the status until a check has ended.

## Timelines

Each group has one turn in every 30 days, at a time that follows from its id. A collection reads the timelines whose turn came since the last one that succeeded. Turns for each sheet would spread the work better, but sheets merge, and could miss theirs.

## Cost

Three fields in the collector's status. Each routine collection computes a checksum of every pack's id, off the loop. After an upgrade a new pass begins. One collection a month reads a group's whole timeline, where many read a part each.
