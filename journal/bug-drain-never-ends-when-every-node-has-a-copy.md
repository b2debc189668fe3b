# A drain that could not end blamed unshipped writes

Found by two model testers: one who stressed the limits, and one of the core.

## How it showed

With three copies on three nodes, `node drain` and `node remove` ran into their timeout, and said that the node still held unshipped writes.

## The cause

A drain never leaves a group with fewer copies, and only checked that two other nodes remained.

## The fix

It is refused at once, with the groups and both ways on: add a node, or lower `--copies`. Going down to two copies unasked was rejected: unlike a hung disk,
a drain is planned, and the operator can choose. A node that is dead can still be removed.

## Tests

`Membership.ADrainThatCouldNeverEndIsRefused`.

## Cost

A drain lists the groups once. Raising `--copies` during a drain still stalls it.
