# `-15m` counted time that a clock correction had skipped

Found by a model tester of the core.

## How it showed

The nodes' clocks were stepped 60 s forward. `g@-75s` then gave the moment of 15 s ago, with exit code 0, and a rollback to it left the volume spoiled.

## Cause

The duration was subtracted from the log's time, and refused only if one of its ends lay inside a step.

## Options

| Option | |
| --- | --- |
| Leave the skipped time out | The log does not say whether a stretch was a step forward or back, or whether the machines stood still for that long |
| **Refuse a duration that reaches across a step** | A time, a bookmark and `latest` still work, and the refusal says so |

## Test and cost

`Point.AWhileAgoIsNotCountedAcrossAStepOfTheClocks`. After a step, such durations are refused.
