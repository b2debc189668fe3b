# A follower without etcd left a log leaderless

Found by a model tester.

## How it showed

A follower lacked etcd, the splitter was stopped, and the leader died. Nobody took over, beside two sound nodes.

## Cause

Only a log's holders look after it, unless a host complains.

## Fix

A node that reaches etcd, and watches one that does not, also looks after that one's logs. Having the follower ask for help would not do: without etcd it does not know of epochs that began since, such as those of the logs that it gave away.
It costs pings to those logs' leaders while the fault lasts.

## Test

`FalseHealth.ALogFailsOverThoughItsFollowerLacksEtcdAndNoHostAsks`.
