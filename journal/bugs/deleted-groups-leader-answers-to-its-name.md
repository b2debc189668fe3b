# A deleted group's leader went on answering to its name

Found by the models that develop Varve, while they tried [an old lead](node-without-etcd-calls-a-remade-group-deleted.md).

## How it showed

A group's leader was cut from etcd, and the group was deleted and made again. The new group's splitter found the old leader, and was refused as stale against the old group's volume, in one run of three.

## Cause

Nodes learnt of a deletion only from etcd. The log went on until the other copy tidied up, within 5 s. If both copies lacked etcd it went on for as long as they did, and saved writes that would be dropped.

## Options

| Option | |
| --- | --- |
| Seal the log before the deletion, and refuse without that | A group whose nodes are dead could never be deleted |
| Seal it afterwards, and no more | It saves no write then, but an idle leader does not notice, and still answers |
| **Tell the holders afterwards** | Each seals its copy and stops leading. One that is reached is enough to end all writes |

Holders that lack etcd and that the deleting node cannot reach either, all of them, still go on. A host would have to reach them nevertheless.

## Test and cost

`Sessions.HoldersWithoutEtcdDoNotAnswerForADeletedGroup`. There is one new call between nodes, and a deletion waits up to 2 s for a silent holder.

## Sealing first

The first option was right after all. Its objection has a way out: a node that is removed need not answer. So a deletion seals the log first, is refused if no holder answers, and expects the placement that it sealed.
A state "being deleted" was the other design. A refusal would then have left a group half gone, and its writes would still have been dropped.

The tests are `Sessions.AGroupIsNotDeletedWhileItMayStillSaveWrites` and `Sessions.AGroupWhoseNodesAreDeadIsDeletedOnceTheyAreRemoved`.
