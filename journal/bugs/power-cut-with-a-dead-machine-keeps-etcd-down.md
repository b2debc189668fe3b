# A power cut with one dead machine keeps etcd down

**Found by** a model tester, in [the rule's entry](../etcd-stalest-stays-out.md). **State:** open.

## How it showed

The site loses power, and one of etcd's three machines does not come back. The other two have sound disks, but wait for an operator, and so does every write.

## Cause

Two disks cannot show that the third has nothing newer, so the stalest stays out. That rule closed a loss of saved writes, and this is its price.

## What was tried

Nothing was built. Now that [nodes check etcd against their marks](etcd-override-is-unchecked.md), the two could start by themselves and leave an old disk for the nodes to find.
But only the node that made a commit can miss it, and that node may be on the dead machine. A wait would become a silent loss.

## Test

`tests/known_issues/hangs/power-cut-with-a-dead-machine-keeps-etcd-down.py` is expected to fail.
