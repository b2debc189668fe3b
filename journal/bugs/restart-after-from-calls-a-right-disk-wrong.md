# A restart after `--from` called a right disk wrong

Found by a model tester.

## How it showed

A restart during the copy after `--from` made `wait --checked` exit with 4, and name a rollback that would undo the recovery.

## Cause

The note kept "its primary is another" until the copy ended, and the second lapse reported that as a finding.

## Fix

The note drops it once the log has the first lapse.

## Test and cost

`Check.ARestartDuringItsCopyIsNoFindingAgainstTheDisk`.
