# The loss of a group's journals takes writes that were shipped

**Found by** a model tester, with [the second checker](../second-checker.md). **State:** open.

## How it showed

etcd failed just after a commit, whose catalogue then reached the store. The kit restored its moment as exact, and a standby took it. Every copy of the log was then lost. The gap began at the commit before, so that moment was refused with 4,
and `latest` lacked its writes, through the cluster and from the kit. The manual says that such a gap begins at the last shipped write.

## Cause

By reading: a recovery starts from the state under `released/`, which a leader writes only after it has published the catalogue. If no journal has the records in between, `lose_history()` opens the gap there, though etcd and the store have the later catalogue.

## Test

[The case](../../tests/known_issues/loss/lost-journals-take-shipped-writes.py).

## What was tried

No fix has been tried: it was found as the code was being frozen. The likely one is for an epoch whose log ends before the committed catalogue to start from that catalogue's state, and to expect its revision in the swap.
