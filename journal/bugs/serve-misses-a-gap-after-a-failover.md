# `serve` missed a gap for 5 s after a failover

Found by a model tester of the core.

## How it showed

A leader was paused for a second while a `serve` was read. A gap was then found around its moment. New restores were refused, and the `serve` went on for over 4 s.

## The cause

A silent leader must not hold up every read of shipped history. So after one look without an answer, the reader made none for 5 s.

## The fix

| Option | Verdict |
| --- | --- |
| A shorter pause | Without a leader, reads would wait most of the time |
| Look in the background, and have reads wait again from the first answer | A leader that always takes 600 ms would hold up every other read |
| Look in the background for those 5 s | Built |

## Tests

`Leaderless.AnOpenMomentLearnsOfAGapJustAfterAFailover`.

## Cost

Up to twenty small calls a second for 5 s. In that time a read does not wait for a look that is under way.
