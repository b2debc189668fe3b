# A paused member of etcd let an old disk vote unchecked

Found by a model tester of the core. It got past the fix of [late-etcd-member-loses-saved-writes](late-etcd-member-loses-saved-writes.md).

## How it showed

Two members committed a pin and a revocation while the third was down. One was then paused, the other restarted on an old disk, and the third came back. After 15 s those two formed a quorum, and etcd went back in time,
though every node ran and knew better.

## The cause

The nodes were asked only if a member was silent. A paused process's kernel accepts connections, so it counted as running. A second rule, that a member which waits 15 s for a quorum starts as well, then left it out unchecked.

## The fix

| Option | Verdict |
| --- | --- |
| Count a member that does not tell its index as silent | Nor does one that has just started, since etcd answers no client before it has had a quorum |
| Never start in place of a frozen member | One hung disk and one restart would keep etcd down |
| The second rule needs the nodes' word too | Built |

What the frozen member is known to hold must not count, and it may be either of those that run. So the nodes' indexes are compared with this disk, with a member that answers now, or else with the lesser of the two.

## Tests

`test_an_old_disk_and_a_lagging_member_wait_for_a_paused_one` and `EtcdRule.AFrozenMemberIsDoneWithoutOnlyIfTheNodesBearTheOthersOut`.

## Cost

Beside a frozen member, a restarted one now waits for two nodes, as it does beside a dead one. In one run, the member on the old disk ended when the paused one woke, most likely because a leader remembered more of its log than it had.
Its supervisor starts it again, and it rejoins as a new member.
