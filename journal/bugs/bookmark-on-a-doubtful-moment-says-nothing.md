# A bookmark on a doubtful moment says nothing

**Found by** a model tester, once, as a lead. **State:** fixed.

## How it showed

`bookmark create` succeeded without a word while a splitter compared its primary. A later lapse left that bookmark unproven for good. The same holds while a host is silent, or a `--from` disk is being checked. Its restore was rightly refused.

## Cause

`require_restorable`, in `node/ship/bookmarks.cc`, looks only at gaps and first copies.

## Fix

The command warns that the bookmark is refused for as long as its moment is unproven, and says why it is.

Refusing it was weighed. But most such doubts are settled later, and a check can last hours, so that would take away sound bookmarks and the scheduled ones with them. The API's answer has no such warning.

## Test

`test_a_cluster_that_is_cut_off_serves_a_whole_group_and_then_records_the_gap`.
