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

A new field of the placement, and larger numbers in `group show`. A log that an earlier release adopted keeps its low counts, so there an old disk must still be emptied. So must one whose log had over a million epochs in its era.

`KnownIssue.OldJournalOpensAFalseGapAfterAdopt` shows what is left, and is expected to fail.
