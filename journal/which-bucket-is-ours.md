# Which bucket is ours?

Up to 0.2.0 a node read the bucket's label every 20 s, and trusted every acknowledged PUT in between. Three things pass that test and are not the bucket: an empty one, for
20 s; the bucket as it was some commits ago; and a copy that was left after a move.

## Options

Only the chosen ones were built.

| Question | Option | |
| --- | --- | --- |
| Did the uploads land in it? | Read the label before each commit | The packs may have gone to an empty store that has since been swapped back |
| | A chain of marker objects | It says nothing about what was uploaded between two markers |
| | **Look for the commit's objects, and the last catalogue, just before the commit** | One round trip |
| And its bases? | Look for each, every time | A database's batch leans on hundreds of packs |
| | Look for each writer's newest | A writer goes on after a loss, so its newest proves nothing |
| | **Look for each once, and forget them all if this node's last catalogue is gone** | One more GET |
| Has it gone back? | Any missing catalogue is an alarm | A leader that dies between commit and publication leaves one too |
| | **The record names the last commit's objects, and a missing catalogue is published only beside them** | No state but that, so it ends by itself when they return |
| What then? | Check and heal at once, and ship on | If the real bucket returns, all that was shipped meanwhile is lost as well |
| | **Wait for the objects, or for an operator's `check`** | As for an emptied bucket |
| Is it a copy? | Compare `store.url` | Two addresses may be one bucket, and one address two |
| | Each node writes a token at its start | A copy has the tokens too, and a full bucket takes none |
| | **Ask the other nodes whether they see what this one has just stored** | No upload, and no new kind of object |

One lost pack, with its catalogue in place, does not stop a group. That is damage, and a check heals it.

A node that is down, or whose store fails, has no vote, or one node's outage would stop the others. A node that has been outvoted needs another's yes to go on.

## What is left

- What the store acknowledged and then lost is lost, unless a node's cache or a primary has it. The proof keeps more from being built on it.
- If no group has committed since a copy was made, and all nodes are switched to it at once, it is the bucket. That is what a move is.
- While no other node can answer, a node goes by [what etcd knows of the latest commits](bugs/one-node-ships-to-the-old-bucket.md#when-no-other-node-answers).
- A record of 0.2.0 names no objects, so a group is covered from its first write after the upgrade.

## The cost

A commit with writes takes one more round trip to the store, and about seven more GETs, which cost about half a PUT. An idle commit takes one more GET. Each node asks each other node for one GET a minute.

It shows most when leaders are short-lived: [that bug's page](bugs/leader-crashes-starve-shipping.md) has the figures, and what won it back.
