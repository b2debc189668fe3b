# A new group had no leader if its first choice had just lost etcd

Found by the models that develop Varve, while they tried [an old lead](node-without-etcd-calls-a-remade-group-deleted.md).

## How it showed

A node was cut from etcd, and a group was created in the seconds before the others knew that. `protect` failed with "g has no leader", in two runs of three.

## Cause

A new group's placement names its first leader, which learns of it from etcd. The other copy took over only from a leader that was down, and this one answered its pings.
A leader that is unfit hands its groups over itself, but this one did not know that it had any.

## The fix

If a group has had no epoch for 3 s, its other copies begin it. Rivals are told apart by etcd's comparison, as in any failover.
Waiting for the verdict that the node lacks etcd would do too, but that takes longer than a splitter's patience.

## Test and cost

`Sessions.ANewGroupBeginsThoughTheNodeThatShouldLeadItHasLostEtcd`. On a very busy cluster a new group may get another leader than was chosen, until the balancer moves it.
