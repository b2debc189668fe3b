# A resumed recovery passes over a wrong disk

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

`--resume app` passed while the plan's first group ran on a disk that failed its check.

## Cause

It dropped the earlier groups from the plan, and the failed run had never judged them.

## Fix

They stay. They are not started, and must be served, healthy and checked. That is asked last, so their trouble keeps no later group down. A wrong disk's exit code wins over any other failure's.

## Cost

The report of a resumed run lists every group.

## Test

`test_a_recovery_fails_for_rot_that_is_found_behind_the_application`.
