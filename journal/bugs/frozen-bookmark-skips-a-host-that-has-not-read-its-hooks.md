# A frozen bookmark skips a host whose splitter has not read its hooks

**Found by** a model tester. **State:** open.

## How it showed

Both hosts of a group got a `[hooks.shop]` section, as in hosts.md. One splitter was started afterwards, and the other had been running already. `bookmark create --freeze` exited with 0, and named no host. The second host was never frozen, and the bookmark had its volume in the midst of work.

The manual says that all hosts freeze or there is no bookmark. It does not say that hooks need a restart or a replacement, and a running splitter does take a renewed certificate from the same file.

With the section there before both starts, both hosts are frozen.

## Cause

By reading: `cli/protect.cc` copies the config's hooks once, at the start. With no `Freezer`, `OrderTaker::run` (`host/splitter/order_taker.cc`) answers the order with success, and `create_frozen_bookmark` (`protocol/frozen_bookmark.cc`) fails only if no host at all has hooks. A section whose group is misspelled on one host would pass in the same way.

## How to avoid it

Replace a host's splitter after each change of its hooks, and try the first bookmark.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/wrong/frozen-bookmark-skips-a-host-that-has-not-read-its-hooks.py` is expected to fail.
