# `verify` blames a state directory that never went back

**Found by** a unit test, once a request in `group create` had moved its timing. **State:** fixed.

## How it showed

A comparison found a real difference just after some writes. It failed with "its state directory has gone back to a snapshot", and reported and repaired nothing. By reading, a rollback could take the same state for records that the log had lost.

## Cause

A splitter tells the log the last write that its state directory has, by its note or its tally. The note in memory catches up only at a checkpoint. Both callers compared the log's figure with the note alone, which is right only at a start.

## Fix

A running volume's note counts the tally too, as far as the log has heard of it. To count all of it would make writes since the log's answer look lost.

## Test

`Verify.FindsOnlyRealDifferencesWhileTheHostWritesAndRepairsThem`, whose third seed failed.
