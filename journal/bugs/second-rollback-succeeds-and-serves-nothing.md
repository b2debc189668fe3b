# A second rollback succeeds, and no volume is served

Found by a model tester.

## How it showed

A rollback of `a` and `b` met a lost pack of `b`, and exited with 6. The manual then says to roll back to another point. One from before `b` was added said that `b` "stays as it is", and exited with 0: "Rolled g back". After 75 s the group was still `rolling-back`, and both volumes refused their clients. It showed in three runs of three. With a point that has both volumes, both are served at once.

The first rollback began even when `varve check` had already named its target among the spoiled points, and gave no warning of that.

## Cause

By reading: `begin_rollback` (stored/format/group_state.cc) replaces only the parts of the volumes that it names, so `b` keeps its part in the first rollback, and `end_finished_rollback` waits for that. `scope_of_rollback` (history/rollback.cc) counts `b` as untouched, and `roll_volumes_back` (protocol/rollback.cc) waits only for its own volumes.

## Fix

A rollback is refused if its point lacks a volume whose part in an earlier one is unfinished. That volume cannot stay as it is, since it is half rolled back.

## Test and cost

`Rollback.ASecondRollbackLeavesOutNoVolumeThatTheFirstHasNotFinished`.
