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

## Why the last second stays

Two members that wait cannot tell "nothing more was committed" from "more was, and only the third has it". Only a witness can, and it must have the commit on disk before the commit is acted on.

| Option | Verdict |
| --- | --- |
| The node that commits syncs its note before it goes on | It alone knows. It may be on the machine that is late, or on the one whose disk is old, as in any cluster of three machines |
| Two nodes on other machines sync it first | That is a second quorum under etcd's. With one of three machines down, as here, there is only one other, and it is the one whose disk goes back |
| Wait for the third member | Safe, but a power cut that kills one machine would keep the site down until an operator acts |

So on three machines, with one down during the commit, one put back and one late, no disk that is present ever had it. That is more than three members bear, and no rule can both start then and lose nothing. A note each second narrows it for clusters
whose nodes are on other disks. Noting faster would narrow it further, and not close it.

## Tests

`test_an_old_disk_and_a_lagging_member_wait_for_the_only_fresh_one`, and `EtcdRule.ASilentMemberIsDoneWithoutOnlyIfTheNodesBearTheOthersOut`.

## Cost

Two calls to etcd and at most one small sync a second on each node, and a new file, `journal/etcd.seen`. Commits of the last second before the cut may have no witness, so they can still be lost
if both other disks lack them. Nodes that have never reached etcd are no witnesses. The way on is then to start the third member, on an empty disk if need be.
