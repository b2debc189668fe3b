# An old and a lagging member of etcd outvoted a late one

Found by a model that reviewed the code, and then showed it on the real programs.

## How it showed

One member was down while the others committed a move, a pin and a revocation. After a power cut one of those two had an old disk, and the other booted 15 s late. The first two
formed a quorum, and the late one wiped the only fresh disk to rejoin. Saved writes became a gap, the pin was gone, and the revoked operator was let in.

## The cause

The two waited 5 s for a silent member. A timer decided that it had nothing to add.

## The fix

| Option | Verdict |
| --- | --- |
| Wait for all three | A power cut that kills one machine would keep the site down |
| Compare the two logs more closely | They can be equal, and both old |
| The late member keeps its disk, and nodes refuse a lower revision | Stops the harm, but leaves a quorum with a higher term on the wrong log, and only a rebuild by hand ends that |
| The nodes are witnesses, before the two start | Built |

Each node notes etcd's committed index on its disk once a second. While it cannot reach etcd, it tells the members that wait. Without a third member, they start only once two nodes
have spoken and none has seen more than they hold. Waiting for nodes costs nothing, since etcd serves only them. When the late member comes, the old rule picks the freshest disks.

The first version took a member's port for Raft to be the one after its clients'. That is so in a deployed cluster, but not always in a lab, where a test then hung once. The first guess at the
cause, a race between the two members, could not be repeated; the logs showed the port. Nodes now learn the addresses from etcd, and note them with the index.

## The last second

A note each second left the commits of the last second without a witness. Two disks can both lack a commit only if one member was missing when it was made, and the other has gone back.

| Option | Verdict |
| --- | --- |
| Wait for the third member | Safe, but a power cut that kills one machine would keep the site down until an operator acts |
| Wait for it only if one of the other two was missing before the cut | The same for every site that is shut down one machine at a time, or that had a member down unnoticed. The operator could only accept the very same risk |
| Note every commit before it returns | Two syncs of a journal's disk in every failover, for a fault that needs a missing member |
| Do that only while a member is missing | Built (`WitnessedEtcd`) |

Each node probes the members once a second. While one fails that, a commit returns only once the node has read etcd's index and synced it. Commits share their notes. A disk that takes over a second
is not waited for, or one hung disk would stop its node's commits.

## What no rule can close

Two members that wait cannot tell "nothing more was committed" from "more was, and only the third has it". Only a witness can. On three machines, with one down during the commit, one put back and one late, no disk that is
present ever had it, be it a member's or a node's. The disks that are present are then as they would be after a harmless power cut that killed one machine, and no rule can both start after that and lose nothing here.

It is the same for a commit in the two or three seconds before a missing member is noticed, or by a node whose disk is late, old or hung, if the power fails before another node's next note.

## Five members

From five nodes up there are now five members, and a cluster of three can add two. A commit is on three disks. One may be late and one old, and the third is then among the four that compare disks, whoever
else was down. So the case as written loses nothing, with no help from the nodes. It takes two members down, or two late, or two old disks, and then the nodes' notes must fail as well.

With three members it stays a limit. The disks that are present are, byte for byte, those of a lawful history: the power failed at the moment of the copy, and killed the third machine. A design can only
choose between starting in both histories and waiting for an operator in both. That operator would have no more to go on, and while etcd is down nothing ships and no group fails over.
`models/etcd_start.pml` shows both halves: `N=5 CUT LATE=1` holds, and `N=3 CUT LATE=1` does not.

## Tests

`test_five_members_outlast_one_that_was_down_one_old_disk_and_one_that_is_late`.

`test_an_old_disk_and_a_lagging_member_wait_for_the_only_fresh_one`, `EtcdRule.ASilentMemberIsDoneWithoutOnlyIfTheNodesBearTheOthersOut` and `EtcdTest.WithoutOneMemberACommitIsNotedOnTheNodesDiskBeforeItReturns`.
[The case](../../tests/known_issues/loss/late-etcd-member-loses-saved-writes.py) commits past every node, as one whose disk does not return would, on three members, and is expected to fail.

## Cost

Up to five calls to etcd and one small sync a second on each node, and a new file, `journal/etcd.seen`. While a member is missing, each commit takes two more calls and a synced file.
Nodes that have never reached etcd are no witnesses. The way on is then to start the third member, on an empty disk if need be.

## A second model's reading

The limit is not accepted, and the row stays open for three members. It is true that the two disks cannot tell this from a dead machine. But waiting for the third survives it, with no loss and no operator, since the third is only late.
The price is an operator after a power cut that kills a machine. That is a choice between two designs, and may be the right one. The test of five members does assert that the commit is kept.
