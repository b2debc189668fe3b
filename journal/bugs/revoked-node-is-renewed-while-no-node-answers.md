# A revoked node was renewed while no node answered

Found by a model, by reading its own [fix](renewal-gives-a-viewer-a-nodes-rights.md).

## How it showed

A revoked node's config was renewed while the cluster was down. That only warned, and gave it working keys.

## Cause

Nodes' configs must be renewable after all of them have expired, and we took it that only the cluster knows the revocations. But the bucket has them too, and the cluster file has its keys.

## Fix

If the cluster does not answer, `renew` judges the config by the bucket's lists. If those cannot be read either, it refuses, and `--trust-again` is the way on.

## Test and cost

The case. With both the cluster and the store down, a renewal takes one more flag.
