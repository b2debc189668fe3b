# Nothing checks `start-without-missing`

**Found by** a model tester, among the manual's limits. **State:** fixed, but for [a node that is gone](etcd-override-is-unchecked-without-the-node.md).

## How it showed

One member of etcd is down while a pinned bookmark is made, and the power fails. Of the two that have the bookmark, one is gone and the other returns on an old disk. The operator, who does not know that, says `start-without-missing`. Nothing checks that word against the nodes, and the bookmark is gone in silence.

## Cause

The members take the operator's word that no disk was put back. The nodes' notes, which caught most such mistakes, went with [the present rule](../etcd-stalest-stays-out.md).

## Fix

Each commit of a node also writes that node's mark in etcd, and the node notes the revision on its disk before the commit returns. A node that finds its mark older tells the others, and none uses that etcd again.
The way on is that of a lost etcd, which keeps what the journals and the bucket hold.

| Option | Verdict |
| --- | --- |
| The nodes tell the waiting members what they have seen | It was so once. A node that boots late is not heard |
| A node refuses a revision below the last that it saw | Nodes that saw less write first, and take the revision past it |
| A record of the revision at which each term began | A commit in every election, and an old disk uses terms again |
| A key for each node, written with its commits | Built. Nobody else moves it, so it holds however late the node comes. As a condition of each commit, it also guards a node that ran on |
| Refuse only on the node that knows | The others would go on with old placements |

## What is left

Only a node that made a commit, or [has seen it](etcd-override-is-unchecked-without-the-node.md), can miss it. Until one of those starts, the others use the etcd that went back.
A commit waits at most 100 ms for the note, so that a node with a hung disk can give its logs away. A power cut can take a note that was slower.
Changes by `varve etcd add` and `remove` have no mark.

## Cost

One more key in each request that commits, one sync of a page for each batch of commits, and two reads a second on each node. A transaction has room for 126 changes, and no longer 128. The largest has 120.

## Tests

`tests/known_issues/fixed/etcd-override-is-unchecked.py`, `test_no_node_uses_an_etcd_that_a_wrong_word_took_back_even_if_others_have_written_since` and `EtcdTest.NothingIsCommittedWhereTheMarkIsOlder`.
