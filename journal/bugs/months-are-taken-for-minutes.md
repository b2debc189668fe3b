# Months were taken for minutes

Found by a model tester. **State:** fixed.

## How it showed

`--keep 1m:84m`, meant as monthly for seven years, was accepted. It ends long before `--keep-all` does, so it kept nothing.

## Fix

`group create`, `group set` and `apply` refuse a tier that would keep nothing, and say that `m` is minutes.

Only a tier that is new to the group is refused. Refusing every such policy would bar `--keep-all 90d` beside the default tier, and would stop each change to a group that has one already.

## Test

`test_a_tier_that_would_keep_nothing_is_refused`, and `tests/known_issues/fixed/months-are-taken-for-minutes.py`.
