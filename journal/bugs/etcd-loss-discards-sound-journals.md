# Losing etcd discards sound journals

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

Most of etcd's disks were lost. Both journals still had a saved write, and after `adopt` its moment was in a gap.

## Cause

Only etcd said which streams made up a log. An adoption began a new log at the bucket's last record, and the nodes dropped the old streams.

## Fix

An adoption asks every node for its streams of the group, and follows the records' hashes on from the bucket's last one. An epoch's opening names the hash that it follows, which shows where the epoch before it ended, and so cuts off what a deposed leader added. A lone opening counts only if a later epoch continues it. What is found becomes the new log's closed spans, so it is read, copied and shipped as any tail is. The gap begins after it. `--as-of` takes none. The runbook now keeps the nodes' disks.

## What else was considered

Making the last stream the open epoch again would let splitters vouch, and spare the gap. But that recovery rests on etcd's notes, vouches and count of attachments, which are gone. Storing the tail's last state in the placement would save a reading, at the price of a large field that every node watches.

## Cost

The tail is read twice, once to find it and once to open the log. The gap and the new copy remain, since nothing shows that the tail is all there was. A node that is down during `adopt` is passed over, so records that only such nodes have are still dropped.

## Test

`InheritedTail.*`, with up to five epochs, and with one journal lost too.
