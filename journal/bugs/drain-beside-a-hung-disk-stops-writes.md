# A drain beside a hung disk stopped writes

Found by a model tester.

## How it showed

With one disk of three hung, a drain of the leader let 12 to 15 writes through in 30 s.

## Cause

The only two other nodes were chosen, fit or not. The successor sealed the sound epoch and waited 3 s for the hung disk, and the leader tried again each second.

## Fix

Every move, by a drain, the balancer or an operator, is refused before anything is sealed if a chosen disk stalls for over 1.2 s, and for twice as long as the leader's own. The drain waits, as it does beside a dead node.
A new epoch cannot be opened before the seal, since it begins with the old one's end. So a disk that hangs while it is idle still costs the first move 3 s. It is known from then on.

## Test

`FalseHealth.AHungDiskIsNamedAndNoLogIsMovedToIt`.
