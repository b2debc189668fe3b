# The lag is unknown after a half-stored commit

**Found by** a model, by reading its own [fix](failover-in-a-store-outage-hides-the-lag.md). **State:** open.

## How it showed

After a failover the lag is unknown, if the store's outage began in the midst of a commit.

## Cause

etcd then has a commit that the store may lack, and the new leader cannot ask.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
