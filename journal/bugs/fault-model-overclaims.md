# The fault model claims too much

**Found by** a model tester, who compared [the fault model](../../docs/failures.md#the-fault-model) with this journal. **State:** open.

## How it showed

It lists as survived one damaged copy together with a power cut, uploads that are replayed to a store without its disk, and a pack that is lost while a journal has its writes. The first can open a gap. The second needs multipart uploads. The third does not hold after thinning.

The same page gives a gap for two more pairs of faults that it calls survived: a host's crash beside one wiped and one restarted node, and a crash that leaves a sector unreadable.

## Cause

The second was [a bug of its own](store-without-multipart-ships-to-the-wrong-disk.md), and is fixed. The others were not traced again.

Seed 1839 at `bab7cc61` shows the unreadable sector. Two hosts stopped together with their nodes. At 16.95 s one primary could not be read at offset 16,384, and at 16.97 s a write replaced those bytes before they had been compared.
They may have held the only trace of a lost write, so the moments from 16.976 s, where its first copy ended, to 17.152 s stay unproven. That cause is read from the log, and was not confirmed by a change. The judge counts no such fault.

## What was tried

No fix has been tried for the others.

## Test

By `b847d49c` that seed had gone another way.
