# A running leader without etcd hid a gap

Found by a model tester of the core. The fix of [deposed-leader-hides-a-gap-from-readers](deposed-leader-hides-a-gap-from-readers.md) had brought it in, and 0.2.0 did not have it.

## How it showed

A gap that had not shipped reached back over a shipped bookmark. etcd and the follower went down. The leader ran and knew the gap, but the bookmark restored with exit 0.

## The cause

Such a leader may have been replaced, so it answers no call as leader. The reader then asked for the gaps noted in etcd, which was down.

## The fix

| Option | Verdict |
| --- | --- |
| Let that leader answer readers again | They would stay with it, and never look for its successor |
| The call for noted gaps also asks the copies what they have in memory | Built (`refusals.h`) |

What was committed once is true, whoever leads now, so the newest of the answers counts. A follower can tell as well, which covers a dead leader with etcd down. A copy tells only of the epoch that the placement names,
since a later one that it has opened may never be chosen.

## Tests

`Leaderless.WithoutEtcdEitherCopyKnowsThatGap`.

## Cost

Up to 400 ms more for a reader that finds no leader. Once a copy has answered, etcd gets only 200 ms.
