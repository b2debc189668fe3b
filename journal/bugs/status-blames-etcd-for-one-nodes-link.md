# `status` blames etcd for one node's link

**Found by** a model in the first check of 0.2.0. **State:** fixed.

## How it showed

One node of three could not reach etcd. Whenever `status` happened to ask that node, it said that etcd had no quorum and that no group shipped. It never named the node.

## Cause

The survey took its inventory from any one node, and that node's failure to reach etcd for etcd's (`node/admin/survey.cc`).

## Options

| Option | Why not |
| --- | --- |
| Go by the nodes' own verdicts, which their health already has | A verdict takes 10 s, so a real outage would show that much later. The later questions would still go to the node that is cut off |
| Let that node fail the call, so that the client tries another | In a real outage no node would answer, and `status` must work then |

## Fix

If the first node does not reach etcd, all are asked. etcd is down only if none reaches it, and the later questions go to one that does. A node whose own verdict is that it lacks etcd, while etcd answers, is the new cause `node-without-etcd`.

## Test

`Status.NamesANodeThatCannotReachEtcdWhicheverNodeIsAsked`.

## Cost

While etcd is down, `status` takes 1.5 s longer. Just after an outage, a node that has not found etcd again is named for a moment.
