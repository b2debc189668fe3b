# A frozen bookmark skips a host whose splitter has not read its hooks

**Found by** a model tester. **State:** fixed.

## How it showed

Both hosts of a group got a `[hooks.shop]` section, as in hosts.md. One splitter was started afterwards, and the other had been running already. `bookmark create --freeze` exited with 0, and named no host. The second host was never frozen, and the bookmark had its volume in the midst of work.

The manual says that all hosts freeze or there is no bookmark. It does not say that hooks need a restart or a replacement, and a running splitter does take a renewed certificate from the same file.

With the section there before both starts, both hosts are frozen.

## Cause

By reading: `cli/protect.cc` copies the config's hooks once, at the start. With no `Freezer`, `OrderTaker::run` (`host/splitter/order_taker.cc`) answers the order with success, and `create_frozen_bookmark` (`protocol/frozen_bookmark.cc`) fails only if no host at all has hooks. A section whose group is misspelled on one host would pass in the same way.

## Fix

A splitter reads its config at each freeze, and the thaw is the one that it read then. If the file has a mistake, there is no bookmark. A config that was a pipe, or has been removed, counts as it was at the start.

Refusing the bookmark would have worked too, but needs the same reading, and leaves the operator a restart to do. A section for a misspelled group still counts as no section, since a host may rightly have none.

## Test

`tests/known_issues/fixed/frozen-bookmark-skips-a-host-that-has-not-read-its-hooks.py`, and `test_hooks_count_as_the_config_has_them_at_the_freeze`.
