# A base that was away for one collection lost its own bases, or itself

Found by a model tester in the first check of 0.2.0.

## How it showed

A needed base answered 404 during one collection, which noticed nothing and freed the bytes that this base copies from. After an adoption it was worse: the base never got into the table, so the next collection deleted it as an orphan.

## Cause

Directories rightly name bases that were swept. Collection took *condemned, not named by a point, and absent* for swept. But every hollowed pack is condemned, and after an adoption so is every pack that is only a base.

## Options

| Option | |
| --- | --- |
| Record each sweep | No existing bucket has such a record, and an adopter would lack it |
| Take every absent base that the usual proof reaches for lost | That proof counts whole frames when it may not look inside, and whole packs outside its candidates. A swept base would hold all older garbage for ever |
| Keep the absent pack's reach | It is not known once the ledger is lost, which is the dangerous case |
| **Follow the copies exactly, only for these bases** | Needs no record, and is paid once for each |

An absent base now gets an entry like any other pack, and so is a candidate. If the usual proof reaches it, a second one follows every copy that can lead to it from the retained points, with no limit on downloads.
What that reaches is lost, and calls for a hold. The rest is dead and leaves the table, which is all the record that is needed.

Such a loss does not fail the collection, and only a check records it. The second proof can still say too much, from an old sheet or marks that outgrew their memory. If that failed the collection, a check
would find nothing to record, and no collection would ever run again. So it holds, says so, and a check follows within seconds.

Packs on record as damaged are entered too, so one that 0.2.0 left out of the table is not taken for an orphan when it returns.

## Tests and cost

`Absence.ABaseThatIsAwayKeepsItselfAndItsOwnBases`, `Absence.ABaseThatIsAwayWhileItsOwnBaseIsExaminedIsFoundLostUnasked`, and `Absence.ABaseThatWasSweptIsNoLossThoughADirectoryNamesIt` for the other side. The planted bug is `take-an-absent-base-for-swept`.
A collection that meets no absent base costs the same. The first after an adoption or a lost ledger may download the frames that lean on swept packs a second time. We did not measure that on a large store.
