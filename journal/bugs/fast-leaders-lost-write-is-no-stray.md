# A fast leader's lost write is no stray

**Found by** its author, by reading. **State:** fixed.

## How it showed

A write that a log had lost was not kept for `rescue` if its leader's clock was ahead by more than the whole gap. If its label was still in the future it was stored, and a collection deleted it once that time had become exact.

## Cause

[A node drops a write](../strays.md) whose label is an exact moment of history. A collection, `status` and a rescue go by the label too.

## Options

| Option | Verdict |
| --- | --- |
| Ask whether the clocks refuse that time | The first guess, and wrong. The reading that would refuse it is lost with the write |
| Keep all that lies beyond an epoch's end | Each failover would leave strays, and the other three would still go by the label |
| Give gaps and strays positions | Positions are used again after a silent copy, and every reader would change |
| **Date a stray no later than its epoch's end** | Built. No write of an epoch is saved after the next has opened, so a lost one is missing from that moment, which the log's own clock dated |

The sweep changes the date before it stores the write, so nothing else needed a new rule. A rescue orders writes of one date by their positions.

The placement may not know the epoch, after an adoption or if etcd went back. Positions jump then, so the first opening beyond the write's position dates it. Up to 32 older ends are kept if their moments may lack writes, so that ordinary moves do not push them out.

A fenced site that goes on saving writes after an adoption now has those kept too, by reading, where their times had passed for exact.

## Test

`Rescue.GivesThemThoughTheirLeadersClockWasAheadByMoreThanTheGap`, with a label that has passed, one that has not, and a node that misses 40 epochs. No test has a fast clock beside an adoption.
