# Moments pass for exact after every copy has gone back

**Found by** a model, which [called it a limit](node-reverted-with-its-memory-cuts-the-log-short.md#the-limit). A model tester disputed that. **State:** fixed, but for [a limit](#why-no-design-could-mend-the-rest) and [one kind of witness](#closed-echoes).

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

## Any clock that went on

The first fix needed a gain of 2 s on another node, found by the next round. Three more signs count now:

| Sign | From |
| --- | --- |
| Another node's monotonic clock has gained | 3 ms beyond the round trips |
| A known host's clock has gained, and leads | 500 ms. A host's own small steps would cast needless doubts, and late frames never lead |
| The store's date has gained, and leads | 2 s |

Before a moment is read or shipped, the leader looks at that date and reads one node that has no copy. A whole round was weighed, but writes wait for those, and it grows with the cluster.

## Why no design could mend the rest

Left are a revert that no answering clock shows, and one of under 2 s after which the machines' clocks run on as if they had not gone back. The lost write's host must stay silent in both.

Take the history in which the copies only stall for that long, or in the first case nothing happens to them, and the host dies just before it sends that write. Every disk, memory and clock that is left is the same. The moments of that history are sound,
and a host's death beside a stall is an ordinary fault, so they must be served. A witness for each write outside the copies would be one more copy, which can go back too.

## Tests

`GoneBack.AfterEveryCopyHasStoodStillNothingIsExactUntilTheSplitterVouches`, `GoneBack.AHostsClockShowsThatEveryNodeHasStoodStill`, `GoneBack.AReaderIsToldOfAStandstillThatOnlyAnotherNodeShows`,
`StoreClock.ShowsThatEveryNodeHasStoodStillThoughNoHostIsHeard`, and `tests/known_issues/fixed/every-copy-reverted-is-called-exact.py`.

## Checked by a model reader

**It holds if no machine that is left has heard from the copies since their snapshot.** The twin is then a stall beside a host's death, with at most one more clock that steps. Its moments are sound.
Where the bars lie only chooses between refusing that twin and serving this, so no value of them mends anything. That is now a limit.

**It does not hold if another machine has heard from them in the lost time.** Nodes read each other every second, so after a revert of under 2 s one that has no copy may remember an answer that its sender has forgotten. After a stall none does, so the memories are not the same.
A design that mends it: each node counts its answers, its peers send back the highest count that they have had, and a count from its own future casts the doubt. `NodeHealth` has a clock, and no such count. The row keeps that part.

## Closed: echoes

A node dates its pings, its readings of clocks, its answers to both, and its answers to hosts, by its monotonic clock. It remembers each millisecond in which it gave a date. Whoever hears one sends it back, and a date that the node never gave casts the doubt (`node/log/echoes.h`).

| Option | Verdict |
| --- | --- |
| A count of answers, as the reader proposed | After the revert other askers raise the count again, so it can catch up before the witness speaks |
| A count for each peer | The same, once one new answer has replaced the lost one at the witness |
| Any broken connection casts the doubt | A revert does break them, but so does a firewall. Beside a dead host, sound moments would stay refused |
| A date in every remote call | It would add nodes that only looked up an index in the lost time. But that changes each message for a witness that also exchanges readings every round. Not built |
| **Dates, which a witness keeps until their sender has checked them** | Built. A host keeps only its last, and sends it in each frame |

Before a moment is read or shipped, and before a planned move, the leader now asks every node, and not one. Any may be the only witness. One look serves all logs that wait for it, and a node that has missed three readings is left out.
That is one small request for each node, where there was one in all. It was not timed on a large cluster.

Three things showed only while writing the tests:

- A node that took over from two copies which had both stood still for 3 s cast no doubt, since only they knew. Their answers to the seal now say so.
- The look left out nodes that had not been read for 2 s, which after a stall is all of them.
- By reading, a revert spoils the connections to just those nodes that have heard more. So a node that does not answer is asked again on a new connection. No test has that.

The tests are `GoneBack.OneNodeThatHasHeardWhatTheCopiesForgotTellsBeforeAMomentIsRead`, `GoneBack.OrBeforeTheLogMovesToOtherNodes`, `GoneBack.AndSoDoesAnotherGroupsHost` and `GoneBack.ANodeThatTakesOverFromCopiesThatHaveStoodStillDoubtsTheLog`.
A model reader found that any host's echo was believed, so a host of other groups could cast doubt on all that a node leads. Now it must hold the session that its frame names (`GoneBack.ButNoHostThatLacksTheSessionWhichItNames`).
So a host whose attachment the log has forgotten is no witness for other groups.
No process can be copied in these tests, so they give the witness the message that the leader would have sent.
