# A salvage drops more writes than was listed

**Found by** a model, by reading its own [salvage](node-reverted-with-its-memory-cuts-the-log-short.md#what-a-salvage-leaves). **State:** open.

## How it showed

It has not been seen. The moments concerned would be refused.

## Cause

A salvage must end on whole content, so it stops at the last whole moment. It takes its records from the first silent copy that answers, and does not join two.

## What was tried

No fix has been tried.

## Test

None has been written. `KnownIssue.ARecoveryBeforeTheSalvageDropsTheSilentCopysWrites` stages a neighbour, and would be the place to start.
