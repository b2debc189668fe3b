# An adoption drops what only absent nodes hold

**Found by** a model, by reading its own [fix](etcd-loss-discards-sound-journals.md). **State:** fixed.

## How it showed

After etcd is lost, `adopt` drops the unshipped writes whose nodes are all down.

## Cause

It takes the journals' records from the nodes that answer, and nothing names the others any more.

## Fix

The command sends the nodes that its config names. Before anything changes, the adoption asks those, and the listed ones, for their streams. It refuses if the silent ones could have all copies of a write, until they are started or `--accept-loss` names the group.

A second site must not be refused for a node that has failed, and the bucket does not say which site wrote it. So the nodes' answers decide:

| The journals that answer | It refuses if |
| --- | --- |
| Have records, so this site has written history | Some node is silent, and the silent and the blank ones are as many as the group's copies. A blank one may have lost its disk with etcd's |
| Have none | As many nodes as that are silent, unless the others [were running before the bucket's last commit](adopt-drops-the-journals-of-stopped-nodes.md), as a prepared second site's are |

We first meant to refuse for any silent node. That would ask consent to a loss whenever one machine of three had died, though the other two have every write. Putting the site's authority into the bucket's label would be exact, but no label of 0.4.0 has it.

A node that answered with records may die before its group is taken over. The takeover now fails without it, and the next attempt [asks again](repeated-adopt-drops-silent-nodes-writes.md).

## What is left

A node that the config does not name, and that has not started, is unknown. We looked for a trace of it in what does answer. The bucket names no node, and no record names the other holders. A group of which no answering journal has a stream proves nothing either, since a second site's journals have none. It would take the nodes' addresses in the bucket's roster, and a way to tell that those are this site's.

## Cost

Up to 10 s for a node that hangs.

## Test

`InheritedTail.IsNotDroppedWhileItsNodesAreDown`, `InheritedTail.IsNotDroppedIfItsNodesFallSilentDuringTheAdoption` and `SecondSite.AdoptsWhileNodesOfItsOwnAreDown`. `KnownIssue.AdoptionDropsWhatUnknownNodesHold` shows what is left.

## The rest

Such a node's writes lie in the adoption's gap, so it stores them as [strays](../strays.md) when it returns. `InheritedTail.OfNodesThatReturnAfterTheAdoptionIsRescued` has replaced the known issue's test.
