# `mirror --once` takes minutes after a run of faults

**Found by** a model tester, with [the second checker](../second-checker.md). **State:** open.

## How it showed

With no fault left, the last `mirror --once` took over 200 s in 6 of 14 runs on a crowded machine. In two of them the second store was fast and made no errors. It showed at `aa796c99` too.

## Cause

It advanced, by what the tester estimated as tens of thousands of small reads of its own packs. [The stress test](../stress-of-0.5.0.md) traced its own four cases to the reading back of hollowed packs.

## What was tried

That reading [now downloads each byte once](../mirror-proof.md), for all groups together. The second checker has not been run since, so the row stays until it has.

## Test

None has been written.
