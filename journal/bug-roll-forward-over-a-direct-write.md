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
| **A flushed write must be there. Of the rest, ask history for the versions of 32 pages, and object only to a byte that is in none** | Built |

The first proof needs no store. The second finds each write by halving the range of positions, for at most four pages, and gives up after 8 s, or after 2 s of silence. So a start still needs no store.

The first version objected wrongly after a gap: a lost write had uncovered bytes that had been written alone, which history never had at the checkpoint. An existing test of power cuts showed it. Such writes are
[now synced](bug-power-cut-in-first-copy-loses-saved-writes.md), and a copy ends with a checkpoint.

The simulator then found one more way. A copy leaves out the bytes of writes that are on their way, so history never gets what those replace. If the range became clean before such a write reached a slow primary, the write
was not synced, and a power cut uncovered the unknown bytes. A range now stays dirty until those writes have ended. `FirstCopy.APowerCutJustAfterItUncoversNothingThatLooksForeign` shows that.

## The cost, and what is left

A start after a crash reads the ranges that it replays, and fetches them twice. With the store down it can take 2 s longer. A few foreign pages among many that a power cut took can escape the sample.

That remainder was looked at again, and stays. The evidence exists, but only in the store: a foreign page is one that equals no version since the last flush, and the first of those versions is in no journal. Checking every lost page would make each start after a power cut
read thousands of scattered pieces before it serves, and it could still do nothing while the store is down. A file's time gives direct use away from a minute after the crash, and a mount changes the superblocks, which get half of the sample. So what escapes is raw use of a device.

A device's count of writes since the boot looked like a proof, and is none. A loop or NBD device keeps its count from an earlier use, and a shared disk may have been protected on this machine before, in the same boot. A false objection would lose saved writes.

The search once took its halves in turn, which could hold a start for over 5 s. `RollForward.WhatIsKeptForOneHostLeavesMostOfTheJournalToOthers` failed on some seeds for that. The halves now run together, with up to 16 reads at once.

`Proof.PagesThatAnotherProgramHasRewrittenAreNotRolledOver` shows it.
