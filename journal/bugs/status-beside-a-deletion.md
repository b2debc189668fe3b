# `status` calls a group that is being deleted leaderless

**Found by** [a model's checker](../second-checker.md#the-causes). **State:** fixed.

## How it showed

`status` runs while a healthy group is deleted, and says that the group has no leader.

## Cause

`diagnose()` says `no-leader` of any listed group whose log gave no report, and does not ask whether it still exists.

## Fix

If any group has failed to answer, the survey lists the groups again, and leaves out those that are gone. A survey of one such group says that there is none. A healthy cluster pays nothing.

## Test

`tests/known_issues/fixed/status-beside-a-deletion.py`, and `test_status_calls_no_group_leaderless_while_it_is_deleted`.
