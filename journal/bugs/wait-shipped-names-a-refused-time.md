# `wait --shipped` names a time that is refused

**Found by** a model tester, with [the second checker](../second-checker.md). **State:** fixed.

## How it showed

A `slow` group's only host was killed, or cut off and bypassed. `wait --shipped` exited with 0, and said that the group was shipped as of the present. The kit refused that time with 4, and so it did a bookmark that had
been pinned before the wait. `group show` gave the right, earlier time. Every saved write was in the store. In the bypass, acknowledged writes were not, and nothing warned of that.

## Cause

`GroupShipper::wait_shipped()` returns the end of `view_without_bypasses()`, so that a dead host does not hold the wait. `wait` prints that as it is.

## Fix

It still waits for no dead host, but answers with the store's newest exact moment. If that is a write which arrived in its host's silence, `wait` prints the end of the host's last promise.
`bookmark create` [now warns](bookmark-on-a-doubtful-moment-says-nothing.md) of such a bookmark.

## Test

[The case](../../tests/known_issues/fixed/wait-shipped-names-a-refused-time.py), and `test_a_cluster_that_is_cut_off_serves_a_whole_group_and_then_records_the_gap`.
