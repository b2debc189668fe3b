# A node that was left on the old release went on writing

Found by a model tester of the operator's tools, in the upgrade from 0.1.0 to 0.2.0.

## How it showed

One node was started with its old program. The others called it down, but it still took turns at collecting. It published each group's catalogue again as it
read it from etcd, without the long list of bookmarks that it could not see. And a splitter that asked all nodes who leads took that node's "another version of the
protocol" for the cluster's verdict. So any pause of a leader opened a gap in a `slow` group.

## The causes

The protocol's version guarded calls between programs, and nothing guarded etcd or the bucket. Stored structs skip fields that they do not know, so an old
program reads a new record without complaint, and writes it back shorter. And a mismatch of versions was a final error, not a passing one.

## Options

The old programs cannot be changed, so the fence has to be made of what they already obey.

| Option | |
| --- | --- |
| A version key that every node checks | The old ones do not check it |
| Make `bucket/owner` undecodable for them | It keeps them off the bucket, but they still write placements, credentials and the collector's status |
| An undecodable key under `nodes/` | It stops a start. But a running node then has an empty directory, and takes every other node's disk for lost |
| A new prefix for all of etcd | The old nodes would live on in the old one, with a stale view of the bucket. Some values also hold revisions |
| **Move the list of nodes and the owner to new keys** | An old node ends when it is no longer listed, and does not start while it has a key under `removed-nodes/` |

The first new node copies `nodes/` to `members/`, gives each node an empty key under `removed-nodes/`, and erases the old list in one transaction. It also leaves text in
`bucket/owner`, for an old node that is paused, or cut off from its watch.

That would let one node that is upgraded early stop a whole cluster. So it waits while most listed nodes accept a connection. Waiting for a second upgraded
node would be stricter, but then nodes could not be started one after another. What is left: if every node is down and an upgraded one boots first, the rest must be upgraded too.

A reply in another version of the protocol is now "unavailable", so callers go on to the other nodes.

## The tests

`OlderReleases.*` in the simulated world, and `test_upgrade.py` with the real programs of both releases. The old node of the second case, about gaps, now refuses
to start, so that case ends in its set-up. `ANodeThatStillAnswersCountsAsDown` covers what it did.

## The cost

The protocol goes to version 3, so the upgrade is one planned stop, and there is no way back once a new node has started. The old program's words, that the node
"was removed", mislead, and cannot be changed; the manual explains them. A command of the wrong release now fails after its patience, not at once.
