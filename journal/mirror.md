# A second bucket

History had one copy. A tool that copies buckets is no cure: it copies a catalogue before its packs, copies rot, and deletes whatever the first bucket loses.
A follower with only the kit cannot pin anything, so collection may thin, hollow and sweep what it is in the middle of copying.

## Knowing that a catalogue is whole

The trap is hollowing. A mirror reads catalogue N. The cluster thins, and stores a pack again with zeros where only N needed it. The mirror copies that version, which verifies, and every object is there. Yet N cannot be restored.

| Option | Verdict |
| --- | --- |
| Pin through the cluster | It needs the cluster's credentials, and a dead mirror would hold space |
| Copy, then read all catalogues again, until a round meets no hollowed pack | It costs no reads, but ties all groups together, and cannot tell a dead base from a lost one |
| Read every new piece back from the mirror | The plainest proof, but it downloads and expands all data again |
| **Read back only the pieces that may lean on a hollowed or absent pack** | Chosen. Each group stands alone, and new writes rarely lean on such packs. The first copy of an old bucket reads much of it back |

Only the last was built. What is needed is not worked out a second time: the collector's own walk and trace read the mirror, through a store that first copies what they ask for. So the mirror has no index and no disk, and trusts no listing. The price is three small requests to the mirror for each pack.

Timeline objects are stored before they are verified, since only a walk knows where their blocks lie. No catalogue names one until that walk has passed. One that is there is replaced only if the walk fails with it, and passes with the other bucket's.

## Skipping versions

A reader finds the newest catalogue by GETs alone, so skipped numbers need stand-ins. `Series::bridge` stores them side by side, before the version itself. A reader that stops at one of them finds no `-copy`, and reports a lost catalogue. So a mirror stores the version first, and the stand-ins from the top down.

Copying the first bucket's roster would let one group that cannot be copied hide all later ones from `adopt`. So the mirror numbers its own, and a cluster that moves onto it goes above both.

## Deleting

| Option | Verdict |
| --- | --- |
| Delete what the first bucket no longer lists | It follows every loss |
| Run the collector on the mirror | It needs etcd, and its versions of packs would take the keys that the first bucket's have |
| **Walk its own catalogues, and take the first bucket's hollowed versions once all points have been read through them** | Chosen |

A delete that lands late could hit a pack that was copied again meanwhile. That takes a pack which the first bucket left dead and uncondemned for the whole delay, and revived just then. The next audit copies it again.

At first the delay was only an option. A run by hand without it would then have cut a service's 30 days to 3, so the bucket remembers it.

## What went wrong

- **`--accept-loss` accepted too much.** It let a group follow a history that had gone back, and let it be published despite damage. In the simulated world, the older history needed bytes that the mirror's hollowed packs lacked, though the first bucket had them, and the mirror published spoiled points. Damage is now accepted only within one history.
- **An emptied bucket was expected to look empty.** Its cluster committed a catalogue to it before noticing, and the mirror followed that, from the objects that it already had. That is harmless, since nothing is deleted by what the first bucket lacks.
- **The rules for copied buckets were expected to cover a move.** Reading `start_over.cc` showed that a stale mirror can pass for an emptied bucket, whose history `adopt` gives up. So `adopt` looks for a mirror's note first. Stamps are not copied, so a node that is pointed at a mirror neither ships nor collects until then.
- **A move trusted the mirror's catalogues.** A model tester moved onto a mirror that had lost all its packs. The move also ended, unasked, a deleted group that the mirror was keeping. `adopt` now runs the checker on the mirror, and names both as losses.
- **Healing with a hollowed pack left the rotten fuller one**, so every later check failed. Deleting it at once would lose its sound parts, which a deleted group may need. It goes once every point has been read through the hollowed one.

A running cluster goes on from its own catalogues, so it refuses a mirror whose closed spans differ. Taking etcd back to the mirror's catalogues would lift that, and was not built. Nor was changing a node's store without a restart.

## A point that needed a later segment

A model tester lost the first bucket, and accepted the loss of the points after the mirror's newest. A bookmark from 14 s before that point went too, though the mirror had just restored it.
A span knew only each segment's last change. For any time after it, a reader fetched the next segment, merely to learn that its first change came later. So each new segment became needed by all the idle time before it, which is where bookmarks lie. The test of this move had healed from the first bucket before it restored anything.

| Option | Verdict |
| --- | --- |
| Store each segment's first change too | The plainest, and it also covers the time after a checkpoint. But it changes the layout of every catalogue and page. Not built |
| Patch the timeline from the mirror's catalogue at a move | It does nothing for a segment lost from a bucket that has no mirror. Not built |
| When a segment is added, move the time of the one before it up to what the timeline covered | Built in `becc30ca`, and removed. We believed that only `adopt` took that mark for a real change. Within five minutes a model tester showed that positions do too: after thinning, a pinned bookmark's position was refused. One field had two meanings |
| **Refuse the move** | Chosen, until the first is built. A new cluster adopts the mirror, and keeps all of it |

A loss still reaches back over the idle time before it. So `adopt` and `mirror --accept-loss` refuse a catalogue under which a mirrored point would need a lost timeline object, and the mirror keeps its own.

## Figures

Ten groups of 32 MiB of random data, between two lab stores with their default latency and faults, on a crowded machine.

| | |
| --- | --- |
| First copy of 336 MB with its audit, three runs | 34, 35 and 36 s |
| Downloaded from the first bucket, and from the mirror | 1.001 and 0.003 times what is stored |
| A run with `--once` and no new data | 12 s |
| `lag_seconds` over 40 s of writes at 5 MB/s, one run | Median 7 s, at most 21 s, in 64 MB of memory |

Such a small copy is mostly round trips. Its rate on a large bucket, and the time of an audit there, were not measured.
