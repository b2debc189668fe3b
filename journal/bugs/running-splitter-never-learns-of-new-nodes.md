# A running splitter never learns of new nodes, so it cannot follow a failover to one

Found by a model tester.

## How it showed

While a host wrote, three nodes were added to a cluster of three, and two of the old ones were removed. The group was `protected`, with its leader on the last old node and its follower on a new one.
That leader was then killed. The follower took over, but the write still waited after 30 s, and the splitter logged "still trying to reach the cluster" with an old address.
It showed in three runs of three, one of them 70 s after the removals and for 60 s. With one more old node left, the write was saved at once.
The manual asks that a config name one node that still runs. This one did, until the kill. Nothing in `node remove` or `status` said that the host now depended on that node.

## Cause

By reading: `ClusterClient::learn` in `src/protocol/cluster_client.cc` is called only in a search for a leader, and a splitter does not search while its leader stays.
A new epoch under the same leader is not told to it, so its `locations_` keep the old copies too. What it has learned is also lost at a restart.

## Fix

Every 2 s a splitter asks where one of its groups is, in turn. Each answer names that log's copies and four nodes at random. It costs two small requests for each host, however many volumes it has.
What it has learned [outlasts a restart](restarted-splitter-forgets-new-nodes.md).

## Test

`NewNodes.ASplitterHearsOfThemWhileItsLeaderStays`.
