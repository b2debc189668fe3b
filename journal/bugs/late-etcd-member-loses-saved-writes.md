# An old and a lagging member of etcd outvoted a late one

Found by a model that reviewed the code, and then showed it on the real programs. It is fixed, by [the last](#waiting-after-all) of the steps below.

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
| Do that only while a member is missing | Built, and later replaced |

Each node probed the members once a second. While one failed that, a commit returned only once the node had read etcd's index and synced it. But that node could be on the late machine.

## Five members

From five nodes up there are now five members, and a cluster of three can add two. A commit is on three disks. One may be late and one old, and the third is then among the four that compare disks, whoever
else was down. `models/etcd_start.pml` shows both halves: `N=5 CUT LATE=1` holds, and `N=3 CUT LATE=1` does not.

It was proposed to call three members a limit. A second model refused that: the third member is only late, so waiting for it loses nothing.

## Each disk must reach the notes

The notes were compared with the freshest disk alone. That asked the wrong question. A commit is hidden only if one of the two was absent from it, and the nodes can know of an absence long before the commit is made.

| Option | Verdict |
| --- | --- |
| Always wait for the third | Loses nothing, and is the least code. Every power cut that kills a machine would need an operator |
| Note every commit on two nodes before it returns | Reasoned. A call and two syncs in every failover, and nothing for a machine that goes back whole |
| A node speaks only if its journal has no epoch newer than its note | Reasoned. It would cover placements in the last second, but no pin or revocation, nor a machine that goes back whole |
| Ask the splitters | Reasoned. They lose power too, so they can only ever object, and never prove a start safe |
| The nodes note which members are missing | Reasoned. It needs the probes, and misses a copy from before the member stopped |
| The log moves every second, and each disk must itself reach the notes | Built |

Each node adds an empty entry once a second, and notes the index. A member that was down is then behind the notes, and so is a copy, and neither starts while the third is missing. Members that lost power together are not, so they need no operator.
An index is noted only if the quorum outlives it by 250 ms, since machines do not lose power in the same instant. The probes, and the commits that waited for a note, are gone.

A disk that is behind may still start beside a member that has run on, or beside two current disks of five, if those that may be behind make no majority. Otherwise it waits, and names the file by which an operator lets it go on.
The price: if one member is down and a second machine then dies, the first needs that operator when it returns. That holds even beside a third that has run on, unless the dead machine refuses connections.

## What remained

The two disks, and the note of every node that answers, must all end within about a second of each other. So one member stops, and either the power fails within that second, or the copy that is put back is from that second and holds
the only witness too. Snapshots taken while the whole site is shut down are such copies, if one machine then stays down. Those disks are, byte for byte, what a power cut that killed the third machine leaves.
Only waiting after every such cut would survive it.

## Waiting after all

Each step above refused to wait, and bought a narrower hole with more code. A fault may cost time, but not a saved write. So [the stalest member that waits now stays out](../etcd-stalest-stays-out.md), and the nodes' notes are gone.

## Tests

`test_a_late_members_commit_outlasts_two_disks_that_look_as_after_a_power_cut` lost its key before, with the late member stopped. With it paused, the old programs happened to pass.
Also `test_a_commit_outlasts_a_member_down_an_old_disk_and_a_late_one`, `test_five_members_outlast_one_that_was_down_one_old_disk_and_one_that_is_late` and `EtcdRule.*`.
That no two logs differ is checked by `models/etcd_start.pml`.

## Cost

With three members, a lost quorum returns only with all three, or at an operator's word.
