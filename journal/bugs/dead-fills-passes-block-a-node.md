# A dead splitter's passes hold up its successor's fill

Found by a model tester. **State:** fixed.

## How it showed

A splitter was killed and restarted 25 times during a fill. The fill then stood still for the 200 s that were watched, with no warning, and another restart did not help. With one kill it ends at once.

## Cause

A node has room for 32 passes over history, and kept each for five minutes, since a host may rest that long between two steps. It dropped a dead splitter's only if they had a session, and a pass over an origin has none.

## Fix

| Option | Verdict |
| --- | --- |
| Name the process in each pass, and drop its predecessor's | Four hosts that die for good in their fills would still block a node, and two live processes would drop each other's |
| When there is no room, drop the pass that has been idle longest | Comparisons that are paced rest for long. With more than 32 of them, each would begin anew for ever |
| **A host says every 2 s that it still wants its pass** | Built. One that has been silent for 10 s gives way, but only when its room is needed |

That also covers a pass whose host gave it up after an error.

The first form freed passes only when all 32 places were taken, and the case still stood still, with 21 KB left. Dead passes also hold the 256 MiB for replies that await their hosts, and eight are enough for that. So they now go whenever another pass is told to wait.

## Tests

`Passes.ThoseOfDeadCallersGiveWayButNotOneThatRests`, and [the case](../../tests/known_issues/fixed/dead-fills-passes-block-a-node.py).
