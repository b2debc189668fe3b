# A roll forward put older bytes over another program's

The first check by model testers found it. After a kill, a database was run on the device itself. The next start rolled its hot pages back to the log's versions and kept its new ones, a mix that had never existed.

## The cause

A known page that differed counted as explained if the log had any later write to it, whatever it held. Other pages were not looked at.

## The options

| | Why not, or why |
| --- | --- |
| Object to any page that is not the newest version | Every power cut would lose saved writes |
| Compare whole sectors with each version | A page that changes during its write-back can reach the disk as a mix |
| Read every version from the journals | A host that was used directly has usually been away for longer than they keep them. Nor do they have the version before |
| A flushed write must be there. Of the rest, ask history for the versions of 32 pages, and object only to a byte that is in none | Built first. Three foreign pages among 2,000 that a power cut took escaped it, and were overwritten |
| The same search for every page | It found each write by halving the range of positions, which is dozens of reads for a page, each of another moment |
| Take a file's time from this boot, or a device's count since the boot, for proof | A clock may be behind after a boot. A loop or NBD device keeps its count from an earlier use. A false objection would lose saved writes |
| **A flushed write must be there. Send all other pages that differ to a node, which compares them with every version** | Built |

The first proof needs no store. For the second, the splitter sends 512 pages in a request, and leaves out those of zeros. The node reads their version as of the last flush, which explains most. For the rest it lists the writes since then in one pass, and
fetches those that cover them. The search by halves is gone.

We had given the full check up as too slow, while thinking of it as the host's search. On the node it reads about as much as the roll forward does.

A start must not need the store, and a slow store must not turn the check off, as a fixed 2 s did. So the node works on a request for up to 30 s, but only while the store answers a small request within 2.4 s.

The first version objected wrongly after a gap: a lost write had uncovered bytes that had been written alone, which history never had at the checkpoint. An existing test of power cuts showed it. Such writes are
[now synced](power-cut-in-first-copy-loses-saved-writes.md), and a copy ends with a checkpoint.

The simulator then found one more way. A copy leaves out the bytes of writes that are on their way, so history never gets what those replace. If the range became clean before such a write reached a slow primary, the write
was not synced, and a power cut uncovered the unknown bytes. A range now stays dirty until those writes have ended. `FirstCopy.APowerCutJustAfterItUncoversNothingThatLooksForeign` shows that.

## The cost, and what is left

A start after a crash reads the ranges that it replays, and fetches them twice. It also sends what the primary lacks to a node, which reads their earlier version from the store. That was not timed on a large volume. With the store down it takes 2.4 s longer.
The protocol has one more call.

Nothing is proven while the store is down, or if a version of any of a request's pages is thinned or damaged. The version from before the first unflushed write is in no journal, and without it any bytes may be a power cut's work.
The start could wait for the store instead, but then every power cut in an outage of the store would stop the application.

## Tests

`Proof.PagesThatAnotherProgramHasRewrittenAreNotRolledOver`, `ForeignBytes.AreFoundInOnePageAmongHundredsThatAPowerCutTook` and `ForeignBytes.AreFoundThoughTheStoreIsSlow`.

## In 0.4.0

[A start never writes a primary](../never-roll-forward.md), and asks the store nothing. `ForeignBytes` and the nodes' `judge_pages` are gone. The test is `Divergence.AnotherProgramsWriteOverAnUnflushedOneIsKeptThoughTheStoreIsDown`.
