# Gaps that a checker cannot account for

**Found by** [a model's checker](../second-checker.md#on-the-last-commit). **State:** open.

## How it showed

In two runs with faults, two gaps began earlier than the checker allows, and two were in `slow` groups beside a bypass. None is traced.

## Cause

Not traced. In a later run, a `slow` group's gap began 5.7 s before its bypass, as two nodes lost power.

## What was tried

No fix has been tried.

## Test

None: it has not been reproduced at will.
