# A bypass that a host's snapshot hides is served

**Found by** a model, which [called it a limit](../bypass.md#what-no-design-could-tell). **State:** open.

## How it showed

A bypass can pass for a crash if its host goes back to a snapshot, before or after it. Those moments are served without that host's writes.

## Cause

The cluster sees the same as after a crash. [The limits](../../docs/limits.md#what-no-design-could-mend) have both cases. Whether to refuse such moments has not been decided again since doubtful ones [became refusals](../exact-or-refused.md).

## What was tried

No fix has been tried.

## Test

None has been written.
