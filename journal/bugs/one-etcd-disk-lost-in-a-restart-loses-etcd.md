# One lost disk, while another member restarts, loses etcd

Found by a model tester that recorded histories under faults. It is fixed.

## How it shows

One member of three is restarted. While it rejoins, a second dies, and returns with an empty disk. All three run and two disks are sound, but there is never a quorum again.
Hosts' writes are still saved, and nothing ships. The way on is [to empty etcd and adopt](../../docs/operate.md#etcd), which makes a gap of what was not shipped.

## Cause

Every start [removed the member and added a new one](../etcd-rejoin.md). In between the cluster had two members and needed both, and the first one's disk belonged to a member that was removed.
The window is one change of membership, so the case watches the list of members to hit it. A second member that keeps its disk only holds etcd up until it is back.

## Options

These were reasoned first, and none was built. All of them try to make the change of membership safe, or to tell an old disk from a current one.

| Option | Why not |
| --- | --- |
| The survivor goes on alone, with `--force-new-cluster`. Of two members, both have every committed entry | That flag drops the entries past the commit index on its own disk. A follower learns of a commit after the client does, so acknowledged changes could go. It also takes a restart, after which the survivor cannot know that its disk is current: the [wrong turn](../etcd-rejoin.md#a-wrong-turn-recovering-from-the-last-disk) again |
| The same, once two nodes bear it out | The likeliest way. But their notes must be compared with what that flag keeps, not with the log's end. If they are beyond it, the log must be edited. The survivor is also a running etcd by then, and something must stop it. A mistake puts etcd back for every group |
| Add the new member first, under another address | Four members need three, and the old self is dead. So the same loss ends the quorum |
| Add a learner, remove the old self, and promote the learner | Two voters remain between the last two steps. etcd 3.4 cannot make both changes at once |
| Let the empty member take its old identity | It would vote though it has forgotten its votes and entries |
| Start on the disk as it is, if it seems current | A copy of a running member's disk seems so too |

With five members, four remain in the window, and they can lose one.

## The fix

A restart changes no membership. The member has the others commit [a barrier](../etcd-barrier.md), after which it does not matter whether its disk is old.

## Tests

`test_no_restart_changes_the_membership` and `test_a_disk_that_is_lost_at_any_step_of_anothers_restart_loses_nothing`, after SIGTERM and after SIGKILL. Both fail at 6edc5e47.
