# A restarted splitter forgets the new nodes

**Found by** a model, by reading its own [fix](running-splitter-never-learns-of-new-nodes.md). **State:** fixed in part.

## How it showed

A cluster's nodes are replaced while a host writes, and the last old one dies. The splitter has learned of the new ones, but forgets them when it restarts, so it serves nothing.

## Cause

A splitter keeps what it has learned only in memory, and a node only on its disk.

## Fix

A splitter saves its list in the state directory whenever it has grown. A start asks those nodes in the background, and takes up one that answers.

| Danger | Rule |
| --- | --- |
| The config now names another site, and the old one still runs | The list counts only if it has every node of the config |
| An old address is another cluster's by now, whose refusal would end each search | Only a node that answers is taken up |
| The directory hangs or fails | Nothing waits for the file |

## What is left

A machine on an empty disk has only its config. So a splitter's must then name a node that runs, and a node's an etcd member. Nothing on that machine remembers another.

| Where else it could ask | Why not |
| --- | --- |
| The bucket | A host has no keys to it. A node has, but the bucket names no members |
| The nodes call the host | A splitter listens for no node |
| The splitter writes what it learns into its config | A new machine gets the config from the operator, and not from the lost disk |

## Tests

`NewNodes.ItStillKnowsThemAfterARestart`, and `tests/known_issues/fixed/restarted-splitter-forgets-new-nodes.py`. [A splitter on an empty disk](../../tests/known_issues/hangs/restarted-splitter-forgets-new-nodes-on-an-empty-disk.py) is expected to fail.
