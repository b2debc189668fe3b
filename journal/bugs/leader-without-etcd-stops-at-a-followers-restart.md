# A leader without etcd stopped its group at a follower's restart

Found by a model tester of the core.

## How it showed

One node could not reach etcd. Its group's other node was restarted, and writes then waited for as long as the cut lasted.

## The cause

The leader needed an epoch, and could not open one. It answered pings, so nobody else tried. Handing over for lack of etcd takes 10 s of evidence, and came only after the need for an epoch was met.

## The fix

A leader that can commit nothing, and has had no answer from etcd for 400 ms, asks another node to take over, once a second. No proof that the other is fitter is needed: the log is
halted anyway, and a node without etcd fails before it seals anything.

## Tests

`Fitness.ALeaderWithoutEtcdIsReplacedAsSoonAsItNeedsAnEpoch`.

## Cost

A node reads etcd ten times a second while one of its logs is halted.
