# A mirror whose work follows what changed

## The problem

A hollowed pack verifies, and yet may have zeros where a point needs data. So before a mirror publishes a catalogue, it reads back every piece that may lean on a hollowed or absent pack ([why](mirror.md#knowing-that-a-catalogue-is-whole)).
[The stress test](stress-of-0.5.0.md) saw buckets of 12, 43, 48 and 168 MB move 3, 15, 16 and 52 times their size. Reading the code showed four causes, of which that test had named the first.

1. The proof read 4 MB of pages at a time, with a cache of 16 MB. A database's pages copy from nearly every older frame, so each batch fetched them all.
2. Each group had a reader of its own, though groups share packs. Small packs lie in the cache of directories, which held 128 of them.
3. Each step, ten seconds apart, began with no memory. It asked the mirror three times or more about every pack that the new frames name, four bases deep, and downloaded the new pages' bases again.
4. Directories rightly name bases that were swept. Each audit took those for new losses, and read back all that may lean on them.

## Options

Only the last was built. The others are reasoned.

| Option | For | Against |
| --- | --- | --- |
| Trust the collector: a version serves every catalogue that was the newest after it was stored | No reading at all, and nothing to lose at a restart | The mirror would copy a collector's mistake, and then delete its own fuller pack. Surviving that is one of its purposes |
| Follow the copies without reading, and see that none ends in a hole | Each frame once, and no disk | A hole is a step of zeros, and so is a page's free space. Holes begin and end on cells, but so does what hollowing cuts out of real zeros |
| Have hollowing store real zeros as literals, so that each step of zeros is a hole | No new format | Older packs and rebuilt ones still need the reading, so there would be two proofs |
| Compare the needed ranges with the fuller version | Exact | A first copy has no fuller version |
| More memory | One line | The cost stays quadratic |
| **The same reading, over a cache on disk that lasts from step to step** | What is proved does not change. The standby's cache and the restore's scratch already existed | It needs a disk, and expands the data |

## What was built

- One `Prover` serves all groups' steps. It keeps downloads in a ring file, and frames that keep being needed open in a second file. Pieces come in the order of history, so the ring has to hold a database's bases, and not its history.
- The steps also remember which version of each pack the mirror has. The mirror is its bucket's only writer, so storing a pack forgets that pack, and deleting any forgets all. An audit trusts none of it, and nor does a step that has met damage.
- An absent pack that this process has never seen in the mirror was absent in all its proofs. So an audit reads for its sake only once for each group.

The price: a step no longer notices at once that the second bucket has lost an old base. At first only the next audit did, within a day. A model reader pointed out that the mirror meanwhile publishes moments that it cannot restore, where before the step would have copied that pack again. So steps now ask again each hour, at a request or two for each base in use.

## Figures

`tests/known_issues/fixed/mirror-proof-downloads-a-frame-for-each-page.py`: half of a volume's pages are edited, and a third of each pack is hollowed. Each figure is all loopback traffic of a first `mirror --once`, over the bucket's size, in one run. Three is the floor for this proof: a download, an upload, and reading that back.

| Bucket | Before | The cache alone | With chunks |
| --- | --- | --- | --- |
| 101 MB | 12.0 | 3.8 | Not run |
| 203 MB | 19.1 | Not run | 3.06, and 3.04 in a second run |

We expected the cache alone to give three. It gave 3.8, since a frame is read in strips until it is in demand, and then whole, and the cache knew requests and not bytes. It now fetches aligned chunks of 256 KiB.
Causes 2 to 4 were not measured by themselves. `MirrorProof.AStepDownloadsNoBaseThatWasProvedBefore` holds a step to an eighth of its volume.

## What is left

- A proof still begins again after a restart, and a group has no point until its first proof ends. That now costs one reading, and the log says each minute how far it is. A note of its progress would be void after each change of retention, which is when proofs are long.
- An audit that takes over hollowed packs reads back all that may lean on them, and the first audit of a process all that may lean on a dead base. A mirror that is run with `--once` pays the second at each audit.
- Nothing here has run on a database that is larger than the scratch space.
