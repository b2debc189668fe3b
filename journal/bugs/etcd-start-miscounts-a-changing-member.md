# etcd's start can miscount a member that is changing

**Found by** a model, by reading its own [fix](../etcd-voters.md#what-is-left). **State:** fixed.

## How it showed

A power cut in the 0.1 s in which a third etcd member runs unlisted can lose changes, beside an old disk. One that replays its log for over 5 s can count a removed member.

## Cause

Varve's list of members and Raft's cannot change in one step.

## The fix

Nobody is asked any more whom Raft has. Without a quorum a member starts only if that is safe for every choice of the invited and leaving members. Otherwise it asks the operator.

| Option | |
| --- | --- |
| Ask the running members, after a longer wait | Any wait can be too short |
| The rule for voters, with and without each such member | The first plan. After a power cut in a removal, the leaving member and the stalest voter would both stay out, and four members need three |
| **The same, but an even number needs nobody to stay out** | Built. Two majorities of an even number share two members, and only one may have forgotten. So the leaving member makes that quorum, while the stalest voter stays out |

A list can also be too old to name the newcomer at all, since a companion notes it only after the commit. But Raft's log has the addition before it takes effect. So a member whose log's last change adds one that its list lacks waits for a newer list, or for the operator.

## Cost

Two voters and an invited member that is not running need the operator after a power cut. So do three voters, if the power failed between a fourth's addition and its first write to its disk. `models/etcd_start.pml` has fixed members, so this rests on the argument and the tests.

## Tests

`EtcdRule.TwoVotersDoNotStartWithoutAThirdThatRaftMayHave`, and `test_two_voters_do_not_start_without_a_third_that_has_joined`, with both kinds of old list.
