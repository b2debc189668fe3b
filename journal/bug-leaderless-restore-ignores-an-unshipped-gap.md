# Without a leader, a moment in an unshipped gap restored

Found by a model that reviewed the code, and then showed it on the real programs.

## How it showed

A gap was found around a shipped bookmark while the store was down. The group's nodes then stopped, and through another node the bookmark restored with exit 0.

## The cause

Only the leader and the journals knew of the gap.

## The fix

| Option | Verdict |
| --- | --- |
| Refuse shipped moments whenever there is no leader | Takes away restores that are right, just when they are wanted |
| Commit a gap only after etcd has it | A host with a gap to report would wait for etcd, which writes otherwise never do |
| The leader notes its state in etcd within 50 ms of a gap, and a reader without a leader asks any node for that | Built |

The note is the whole state, so it is judged as a leader's answer is, and covers steps of the clock too.

## Tests

`Leaderless.AShippedMomentInAGapThatIsNotShippedIsRefused`.

## Cost

One write to etcd for each change of the gaps, in a new field of `served/ID`. A gap stays unknown if the store, etcd and the group's nodes all fail before either has it, and to a reader with only the recovery kit.
While those nodes are down, no evidence is within a reader's reach: the store is as it would be without the gap. Once they have restarted without etcd, their journals have it, but nothing replays a log without a leader. We have not built that.
