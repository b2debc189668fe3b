# Nothing checks `start-without-missing`

**Found by** a model tester, among the manual's limits. **State:** open.

## How it showed

One member of etcd is down while a pinned bookmark is made, and the power fails. Of the two that have the bookmark, one is gone and the other returns on an old disk. The operator, who does not know that, says `start-without-missing`. Nothing checks that word against the nodes, and the bookmark is gone in silence.

## Cause

The members take the operator's word that no disk was put back. The nodes' notes, which caught most such mistakes, went with [the present rule](../etcd-stalest-stays-out.md).

## What was tried

No fix has been tried.

## Test

`tests/known_issues/loss/etcd-override-is-unchecked.py` is expected to fail.
