# `status` calls a group that is being deleted leaderless

**Found by** [a model's checker](../second-checker.md#the-causes). **State:** open.

## How it showed

`status` runs while a healthy group is deleted, and says that the group has no leader.

## Cause

`diagnose()` says `no-leader` of any listed group whose log gave no report, and does not ask whether it still exists.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/truth/status-beside-a-deletion.py` is expected to fail.
