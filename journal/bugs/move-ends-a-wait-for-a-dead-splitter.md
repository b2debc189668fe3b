# A move ends a wait for a dead splitter

**Found by** a model tester, from [a lead](../leads.md#by-reading). **State:** fixed.

## How it showed

A `slow` group's only splitter was dead, and `varve wait --protected` waited for it. The volume was moved to a host on which nothing ran. The wait exited with 0 and said "g is protected", while `status` said `no-splitter`.
The manual says that it waits until every splitter has been heard.

## Cause

`assign()` in `stored/format/group_state.cc` sets `clean_at` to the time of the move, and `is_settled_for_good()`, which `cli/wait.cc` asks, takes that for a word of the splitter.

## Fix

A volume counts as heard only while it is attached, and has not been moved since its splitter spoke. The same test guards a shrink and a rollback.

## Test

`LateRecords.AMoveIsNoWordOfASplitter`. [The case](../../tests/known_issues/fixed/move-ends-a-wait-for-a-dead-splitter.py) fails without the fix, and passes with it.
