# An old journal opened a false gap after an adoption

Found by a model tester of the operator's tools, from a lead of an earlier review.

## How it showed

etcd was started empty and the bucket adopted, while one node's machine was off. That node later joined on its own disk. At the next ordinary failover a gap opened in a `slow` group, and the volume was copied in full.

## The cause

An adopted log kept its id, and counted its epochs from 1 again. The old disk had streams with higher counts. Those are the sign that etcd has gone back in time, and they are never tidied away, since they may be in the making.

## The fix

| Option | Verdict |
| --- | --- |
| Refuse a node whose disk is of another etcd | Safe, but stops a node that could serve, and journals do not say whose they are |
| Put the era into each stream's name | Changes the journal's format |
| Compare the streams' times | Rests on clocks |
| An adopted log counts on from a million times its era | Built |

The old streams are then earlier epochs that no span names, and the node drops them as it does any such.

## Tests

`Recovery.ADiskFromBeforeAnAdoptionTurnsNoFailoverIntoAGap`.

## Cost

A new field of the placement, and larger numbers in `group show`.

## A log that an earlier release adopted

It keeps its low counts. Raising them at the upgrade was the plan, but nothing says which logs were adopted, and the first seal would come before it.
Instead a stream counts as a successor only if it could be one. It must have positions beyond the open epoch's first, which an adoption has jumped by 2³², and it must have [hashes](../hash-chain.md) if the open epoch has.
So only the first epoch change after the upgrade can still be misled, and only by a journal that had a jump of its own that was never shipped.

The test is `Recovery.NorDoesItInALogThatAnEarlierReleaseAdopted`. It used to adopt an empty state, which no adoption of a log with records does, and now adopts the last one.

## A second model's reading

The row is narrower, and not closed: by the last section the first failover after the upgrade can still open the gap. The test's input changed with the fix, and was not run in that form on 0.3.0. Its old journal is also written by today's code, so it has hashes, which a real one lacks.

`KnownIssue.OldJournalOpensAFalseGapAfterAdopt` shows what is left. Today's [jumps](../position-jumps.md) put an adopter beyond every old journal, so it stands in for the old ones with fast clocks.

## A successor continues the log

Along a log both positions and times rise, and only the first was asked of a successor. **Records without hashes count as a later epoch only if they could continue the log: their last time is after its last committed one.**
We had turned times down because they rest on clocks. They do so in one direction only: a leader labels each record later than the one before, whatever its clock says, so an epoch that continues the log always passes.

| Option | Verdict |
| --- | --- |
| Ignore records without hashes | An etcd that goes back around the upgrade would lose saved writes with no gap |
| Cast doubt, and let splitters vouch | A volume that only the forgotten epoch had has nobody to vouch, and restores would lack it |
| Require the exact position of a jump | Holds only for the very next epoch, which may have been on other nodes |
| Ask which stream the journal got first | It keeps no such order: compaction and repairs write records again, and a stream that is never trimmed is the first to be compacted |
| **Compare with the log's end in time** | Built |

The test is `Recovery.RecordsWithoutHashesShowAForgottenEpochOnlyIfTheyCouldContinueTheLog`, and the old rule is the planted bug `take-any-old-stream-for-a-successor`. It writes what an earlier release did: no hashes, and a jump of 2³².
It replaces the known issue's test, whose fast clocks and hashes only stood in for that. That input still opens a gap.

## The limit

The old site's clocks ran ahead after its last shipment, by more than all the time from then to the upgrade. Or none of the old stream's records that are tried can be read.

In one history that is so. In the other the adopted log goes on through some epochs on other nodes, with a recovery among them, comes back to this node, and then etcd goes back. In both, this node has a stream with a higher count,
later positions and later times, and earlier releases wrote neither an era nor a parent into it. Once its journal has been compacted, not even the order on its disk differs. The second has lost saved writes, so both must get the gap.
That costs a full copy and the moments until it ends, and never gives wrong bytes.

## A second model's check

The limit is accepted for clocks that ran ahead, once that journal has been compacted. Two parts are not, and stay an open row:

- A last record that cannot be read. `Copies::later_until` then takes the stream for a successor, though its other records have times too, and one from before the adoption would refute that.
- A journal that has not been compacted. By the argument itself its order can differ, and nothing looks at it.

The first is mended since: it steps back from the last record, twice as far each time, until one can be read. The test above now has that case.

## A successor comes after all that etcd knows

Each pass had asked one more thing of a successor. They are one rule: etcd knew what it knows of the log before any successor was chosen, so **a successor comes after all of that, in every order that was recorded.** Earlier releases recorded four, and we used two.

| Order | A successor | It says nothing if |
| --- | --- | --- |
| Positions | Ends after the open epoch began | The old site had jumped too |
| Times | Ends after the log's last commit | Its clocks ran ahead |
| The disk | Got its second record after the log's noted record came from its writer | Either was compacted, or the noted record's segment was reused |
| The state | Opens with a snapshot that has no fewer bytes written, and no earlier session of any volume, than the released state | The old site had written more than the adopter, and attached every volume at a later position |

The limit above overlooked the fourth: no parent was written, but the opening snapshot is a whole state. A jump that was never shipped was never trimmed, so that snapshot is there, also after a compaction. An adopter attaches and copies every volume again, so it is the strongest of the four.

Our first thought for the disk was the open epoch's *last* record. That is unsound: a copy that missed the seal can take a deposed leader's records after it has joined the successor. A record that etcd knew as committed cannot be one of those.
Nor may a record count that a repair or a compaction has filled in. Every release has marked those.

The test is `Recovery.AStreamThatBeganBeforeTheLogsNotedRecordIsNoSuccessorWhateverItsTimes`, which opened the false gap before. `OnlyARecordThatCameFromItsWriterShowsWhichStreamWasFirst` has the filled-in record.
The rule is in `successors.cc`, and took about 60 more lines. Only a seal that meets such a stream pays, with two more reads.

The limit is now a stream that passes in all four orders. It costs a full copy, and never gives wrong bytes.

## A second model's check of the four orders

The row is closed, and the narrower limit is accepted. Neither new order can dismiss a true successor: its state descends from the released one, and its second record follows the swap that ended the noted epoch.
A stream that passes in all four has nothing else that an earlier release wrote. The tests' old stream is made by hand, so it rests on our reading of those releases.
