# A splitter took its orders from a deposed leader

Found by a model tester of the core.

## How it showed

After a failover from a leader that was cut from the other nodes and from etcd, the splitter was called silent. Resizes, comparisons and rollbacks timed out, and retiring a volume took the disk away.

## The cause

The splitter polls for orders until a call fails, and the old leader kept answering.

## The fix

The same as for [readers](deposed-leader-hides-a-gap-from-readers.md): such a leader answers no call as one. Having the splitter poll where it writes would have mended only this caller.

## Tests

`Identity.ALeaderThatMayHaveBeenReplacedUnseenDoesNotAnswerAsOne`, after a cut and after a move.

## Cost

None beyond that fix's.
