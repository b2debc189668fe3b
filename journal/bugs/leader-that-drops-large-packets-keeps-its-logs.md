# A leader that dropped large packets kept its logs

Found by a model tester.

## How it showed

One node lost all packets over 1,500 bytes. Its groups' writes waited until it was mended, while `status` said `protected`.

## Cause

Pings, searches and etcd's requests are small. The host's write never reached the leader, so no node had seen anything fail.

## Fix

Every 2 s each node has a peer echo 9 KiB, on a connection of its own. If two peers that answer pings both fail to, that counts as a delay of its link. The rule for slow nodes does the rest: it steps aside, is named, and
returns only once large echoes pass. The write now waits 4 to 7 s.

Padding the pings would have made the node seem dead to some and alive to others. A complaint by the host would have moved one log, and neither named the node nor kept logs from returning.
It costs about 5 KB/s each way, and a connection, for each node.

## Test

`FalseHealth.ALeaderThatLosesLargePacketsIsNamedAndReplaced`.
