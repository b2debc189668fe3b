# A drain that could not end blamed unshipped writes

Found by two model testers: one who stressed the limits, and one of the core.

## How it showed

With three copies on three nodes, `node drain` and `node remove` ran into their timeout, and said that the node still held unshipped writes.

## The cause

A drain never leaves a group with fewer copies, and only checked that two other nodes remained.

## The fix

It is refused at once, with the groups and both ways on: add a node, or lower `--copies`. Going down to two copies unasked was rejected: unlike a hung disk,
a drain is planned, and the operator can choose. A node that is dead can still be removed.

Raising `--copies` beyond the nodes that remain is refused during a drain, but not in one transaction with the drain's check. And a dead node may be removed meanwhile, which has the same effect.
Making groups and drains conflict in etcd would mend only the first. So the command that waits repeats the check every 5 s, and ends with the same refusal.

## Tests

`Membership.ADrainThatCouldNeverEndIsRefused` and `test_a_drain_that_can_no_longer_end_says_so`.

## Cost

A drain lists the groups at its start, and every 5 s while the node is in an open epoch.
