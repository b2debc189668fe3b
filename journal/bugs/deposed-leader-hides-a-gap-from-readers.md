# A deposed leader went on answering readers

Found by a model tester of the core.

## How it showed

A leader was cut from the other nodes and from etcd, but not from hosts and commands. Another node took over, and a gap was found around a moment that `serve` had open.
`serve` gave that moment for as long as the cut lasted.

## The cause

A leader learns of its successor from etcd. Writes are safe without that, since they need a commit. Calls that answer from memory are not.

## The fix

| Option | Verdict |
| --- | --- |
| Commit a tick for each such call | Ten commits a second for each reader, and no answer on full journals |
| Step down when a follower is gone and etcd is silent | A log could not go on in its epoch once the follower is back, while etcd is down |
| Stop answering as leader for as long as both hold | Built, in the one place where every call finds its leader |

A leader also steps down as soon as a node that it has asked to take over says that it has.

That left half a second, in which the follower did not yet count as down. No timer can close it, since a successor waits for none.

| Option | Verdict |
| --- | --- |
| A lease, which a successor waits out | Every failover would take that much longer |
| Read the placement in etcd for each look | Ten reads a second for each reader, and no answer while etcd is down |
| Ask each copy whether the epoch is sealed, and etcd only if one is or does not answer | Built, for the calls by which readers look for gaps |

A successor seals a copy before it does anything else, so the first proof is as good as a commit, and needs no disk.

## Tests

`Identity.ALeaderThatMayHaveBeenReplacedUnseenDoesNotAnswerAsOne` and `ALeaderThatHasJustBeenReplacedConfirmsNoAnswer`, and
 `Fitness.ALogGoesOnWithoutEtcdOnceItsFollowerAnswersAgain` for what must stay.

## Cost

One call to each other copy for each look of a reader. While etcd and a group's follower
are both down, `status` shows no leader.
