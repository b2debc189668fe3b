# A half-added etcd member lets two stale disks start, and committed changes are lost

Found by a model tester.

## How it showed

A fourth member was killed in its first start, after it had marked itself as voting and before it had joined Raft. Later, with the store and `etcd3` down, a pinned bookmark was made, and all lost power.
`etcd2` came back on a disk from before the bookmark, `etcd3` on its own, and the new member on its empty one. `etcd1` was late. etcd had a quorum within seconds, with no `start-without-missing`.
`restore` then said "group g has no bookmark kept", also after `etcd1` was back. That showed in three runs of three. If the new member had never started before, etcd waited for `etcd1`, and the bookmark restored.

`etcd1` then started on its own disk, whose history differs from the others'. In two earlier runs it came back before the nodes did. In one the bookmark restored, so members may answer differently. In the other, not all four were up after 90 s. Neither is traced.

## Cause

By reading: `accept_invitation` in `src/node/etcd/member.cc` changes Varve's list before `join_as_new` changes Raft's. `choose_etcd_move` in `start_rule.cc` then counts four voters, and lets all but the stalest start, since a leader would need all three.
But the stalest is the empty newcomer, and Raft still has three members, of which two are enough. Anything else that etcd committed meanwhile, such as a placement, would be lost in the same way.

## Fix

A member becomes a voter in Varve's list only once it runs and Raft has it. One of an even number that joins anew is `invited` meanwhile, since that had the same flaw. See [the decision](../etcd-voters.md).

## Tests

`EtcdRule.AMemberThatRaftMayLackIsNeverTheOneThatStaysOut`.
The first case is `tests/known_issues/fixed/half-added-etcd-member-lets-two-stale-disks-start.py`.
