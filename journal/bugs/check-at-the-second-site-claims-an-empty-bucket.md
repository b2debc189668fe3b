# `check` at the second site claims an empty bucket

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The first site then shipped nothing.

## Cause

Confirming that a bucket is the cluster's labels an empty one. The nodes' own loops wait for a first group, but `check` and `gc` did not.

## Fix

Both find nothing to do while the cluster has no group and the bucket is nobody's.

## Cost

None.

## Test

`SecondSite.LeavesAnEmptyBucketAloneWhenItIsCheckedOrCollected`.
