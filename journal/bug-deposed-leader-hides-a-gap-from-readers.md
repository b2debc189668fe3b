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

## Tests

`Identity.ALeaderThatMayHaveBeenReplacedUnseenDoesNotAnswerAsOne`, and `Fitness.ALogGoesOnWithoutEtcdOnceItsFollowerAnswersAgain` for what must stay.

## Cost

It takes half a second after the follower counts as down. A gap that the successor records in that time reaches an open reader that much later. While etcd and a group's follower
are both down, `status` shows no leader.
