# Moments pass for exact after every copy has gone back

**Found by** a model, which [called it a limit](node-reverted-with-its-memory-cuts-the-log-short.md#the-limit). A model tester disputed that. **State:** fixed, but for [what is left](#what-is-left).

## How it showed

Every copy goes back past writes that etcd had not noted. The log goes on, takes another host's writes, and can ship them before the first host's splitter tells of its loss. If that host dies first, nothing ever does.

## Cause

A moment does not wait for a `slow` group's splitters to speak after it. The argument for a limit was that this looks like a host's death beside a pause of every copy. But the other nodes may be able to see such a pause.

## Options

A catalogue already [carries what the log has since taken back](store-serves-a-moment-that-the-log-took-back.md), which mends what follows the splitter's word.

| Option | Verdict |
| --- | --- |
| Call a moment exact only once every splitter has spoken after it | Every death of a host would leave its group's other hosts without an exact moment |
| Doubt only if every copy says that it has stood still | One more exchange, in which moments must be held. A leader that stands still alone is usually deposed, and then records nothing |
| **A leader that has stood still casts a slight doubt** | Built (`node/log/standstill.h`) |

## Fix

A machine that goes back with its memory finds that its clocks have leapt, or that another node's steady clock has gained on them. If that is by over 2 s, the next record of each log that it leads follows a snapshot with the doubt.
So does an epoch that it opens on a log with no record since. Later moments are unproven until each splitter has vouched. One that was answered for lost writes opens a gap instead.

We first kept the standstill's end as a time. After a leap that is put right again, that lies in the future, and every vouch would have been followed by a new doubt. It is kept on the steady clock.

## Cost

After such a pause each running splitter vouches once. If a `slow` group's host is dead meanwhile, the group's later moments stay unproven until it returns or its volume is retired, though nothing may be lost.
The same follows if only the leader was paused and nobody could replace it, or if another node's steady clock leaps.

## What is left

By reading: if no node is left out of the revert, and their steady clocks go back with them, no node finds a standstill. Nor does one in a revert of under 2 s. Where the clocks go back, moments pass for exact until the leader next reads another node's, which is within 1 s in a small cluster.
`KnownIssue.NodesThatAllGoBackWithTheirClocksCastNoDoubt` shows the first.

## Tests

`GoneBack.AfterEveryCopyHasStoodStillNothingIsExactUntilTheSplitterVouches`, and `tests/known_issues/fixed/every-copy-reverted-is-called-exact.py`.
