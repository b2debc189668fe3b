# The lag is unknown after a half-stored commit

**Found by** a model, by reading its own [fix](failover-in-a-store-outage-hides-the-lag.md). **State:** fixed in part.

## How it showed

After a failover the lag is unknown, if the store's outage began in the midst of a commit.

## Cause

etcd then has a commit that the store may lack, and the new leader cannot ask.

## Fix

The new leader counts that commit's writes as waiting, and dates them from the log, which is released only as far as the store is known to have it. If the store did get the commit, the lag is too large by the time between its first write and the next one after it.

## What is left

While no later write waits, the lag stays unknown. The store then has everything or lacks that commit, and only the store can say which.

## Test

`Lag.IsKnownThroughAFailoverThoughTheOutageCutACommitShort` has both.
