# Strays and rescue

## The problem

Six open bugs lost saved writes that some sound journal, or history itself, still had:
[behind a hole](bugs/one-lost-record-drops-all-later-ones.md), [on a silent copy](bugs/node-reverted-with-its-memory-cuts-the-log-short.md), [in what a salvage left](bugs/salvage-drops-more-than-listed.md),
[on nodes that an adoption missed](bugs/adoption-drops-what-absent-nodes-hold.md), [at a start over](bugs/start-over-discards-unshipped-writes.md), and [inside a copy](bugs/saved-writes-in-a-copy-have-no-point.md).
Each had a failing test. Every earlier attempt tried to make a *point* of those writes, and each stopped at the same place: a point needs a whole base and an unbroken line of writes, and here one of the two is gone.

So we split the promise. Points stay exact or refused. Apart from that, no saved write that still exists is thrown away, and a command hands it over with no claim that it is a moment.

## Options

| Option | Verdict |
| --- | --- |
| Salvage, which took the volume back and replayed a silent copy's writes into an open gap | Built for 0.5.0, in 350 lines, and now deleted. It gave a restorable, unproven moment, which a layer is not. But it needed an open gap, a retained base, a host that stayed away and one unbroken chain, and it made a returning host copy everything again |
| Stand-ins for lost records, or a history that branches | Designed only. Every reader, the shipper and collection assume one line of positions |
| Leave the records in the journals until an operator asks | They would pin a journal for good, and go with its node |
| **Upload them as plain batches, outside history** | Built. Nothing else reads them, so no point can go wrong through them |

## Which records

This was the hard part, since a journal's trims are not durable. After any restart a node has all its old streams again, long after their spans have left the placement.

| Rule | Verdict |
| --- | --- |
| Store whatever no span holds, unless its time is exact | The first design. By reading, each restart would store every write of every gap and first copy that the disk still has |
| List only the epochs that ended badly, and drop all else | Small, but an epoch that etcd has forgotten, or that has left the list, would be dropped in silence |
| **List the ends of the last 32 epochs, and judge all else by its time** | Built. It errs towards storing |
| One position for each end | Wrong. A leader that has gone back puts its own records at positions where the silent copy has saved writes. So an end has the position that etcd had noted, and the hash of the last record |
| Judge the records past an end by time alone | A failover during a first copy would leave its uncommitted tail as strays, though the splitter has sent it again. The session's write numbers show that |

Two orders matter, and both were wrong in the first draft. A node must read the released state *before* the placement, and a leader must trim only as far as the release that it has just committed.
Positions jump after a loss, so a newer release beside an older placement would trim exactly the records that were cut off.

A later reading found that the repair of a span, or an epoch's tail, overwrites a silent copy's saved writes with a reverted leader's own records. Refusing that copy would leave the span on one node, and uploading first would make a failover wait for the store. So the displaced writes move to another stream of the same journal.

A dropped batch keeps its key in etcd. Otherwise the next restart would store it again.

## Cost

The write path is unchanged. A placement grows by under 1 KB. A stream's tail beyond `shared` is freed by its node's next look, within five seconds, and no longer by the leader's trim.
Strays get zstd at level 1, and no deduplication. A loss early in a large backlog uploads nearly all of that backlog once for each copy, unless their batches come out the same. Neither that nor a large rescue was timed.

## What it leaves

- The test of exactness goes by a write's label. A leader whose clock was ahead by more than the whole gap could label a lost write with an exact time. The clocks' own rules refuse such times, but this rule did not ask them. That [is fixed](bugs/fast-leaders-lost-write-is-no-stray.md).
- A node that has missed over 32 epochs, or whose disk is from before an adoption, may store writes of an old gap that history has. That costs a warning.
- Two losses inside one gap make one layer of strays, and history's writes between the two come after it.

## Tests

`Rescue.*`, `Strays.*`, `StartOver.KeepsTheUnshippedWritesForARescue` and `InheritedTail.OfNodesThatReturnAfterTheAdoptionIsRescued` compare the rescued bytes. So do three cases in `tests/known_issues/fixed/`, through the command.

The simulator's judge (`stray_judge.h`) uses the weakness above: at the end it opens every journal's disk, and takes each write that a later record shows to have been committed. History or a rescue must have it.
