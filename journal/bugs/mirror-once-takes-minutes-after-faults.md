# `mirror --once` takes minutes after a run of faults

**Found by** a model tester, with [the second checker](../second-checker.md). **State:** open.

## How it showed

With no fault left, the last `mirror --once` took over 200 s in 6 of 14 runs on a crowded machine. In two of them the second store was fast and made no errors. It showed at `aa796c99` too.

## Cause

Not traced. It advances, by what the tester estimated as tens of thousands of small reads of its own packs. The reading back of hollowed packs is a suspect.

## What was tried

No fix has been tried.

## Test

None has been written.
