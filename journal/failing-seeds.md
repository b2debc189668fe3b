# Tracing the seeds that failed at 0.4.0

About one seed in 2,000 failed at `aa796c99`. Three had been written off as exotic, or as the judge's fault. Of eight, seven were the product's, and two of those causes need no exotic fault.

| Seed | Cause |
| --- | --- |
| 4947 | [The store served a moment that the log had taken back](bugs/store-serves-a-moment-that-the-log-took-back.md) |
| 704384 | [A gap ended though its copy was lost](bugs/lost-copy-ends-its-gap.md) |
| 705721 | [`latest` was dated after its host was last heard](bugs/bypassed-moments-are-served.md) |
| 3003 | [One slow answer set a node's time](bugs/one-slow-answer-sets-the-time.md) |
| 5226, 702213 | [Shipping spun](bugs/shipping-spins-when-the-store-is-ahead.md) |
| 704682 | [A resize outwaited its volume](bugs/resize-outwaits-its-failed-volume.md) |
| 705187 | The judge's, below |

## The one that was the judge's

In 705187 every node was slowed to 12 ms a step from 3.0 s to 8.0 s, and the leader's machine stood still at 5.1 s. It refused the times from 2.8 s. The judge allows refusals from the leader's last reading of the other clocks, and took that to be at most a second old. A print in each round showed none between 2.6 s and 8.0 s. So nothing could tell when the pause had been.

The judge already knew that such a node finds out late. It now also knows that its last reading is from before it was slowed. [A second model checked that](loosened-tests.md).

## How to tell that a seed is mended, and not shifted

With all fixes in, all eight passed, 705721 too, whose cause had not been touched. The fix of the clocks moves every later random number. So a pass says nothing by itself.

What worked: put the fix behind a test of the simulated time, so that it begins a second before the trouble, and compare the two logs. They must be equal up to there. Even so a fix can change the course before the failure is reached, as in 704384. Only a unit test that fails without the fix settles it, so each cause has one.

Prints draw no random numbers, so they can be added freely. One line for each record in `Leader::sequence`, with the last gap, found 4947 in a minute.

## The sweeps of the fixes

| Commit | Failed | Causes |
| --- | --- | --- |
| `eecc067e` | About 1 in 110 | Most: a standby now follows a group without a volume that is being copied, and the judge did not know. 46: a late record hid a bypass whose report every journal then lost. 1166: a fill's refusal had other words than the simulated operator acts on |
| `9e7ccf46` | About 1 in 90 | The same standbys. 155 and 960: a moment that was asked for as unproven counted as a later point. 404: `latest` stayed at a silent host's last word when another host joined |
| `13a01338` | 4 of 2,000 | 1224 and 1702: [the product's](bugs/late-writes-label-passes-for-an-exact-time.md). 1139 and 1489: the simulated operator did not give `--unproven` for a bookmark that needed it |
| `0f0afee9` | 4 of 2,000 | All from the fix of 1224: `status` named a time that was now refused |
| `5b15b1d0` | None of 2,000 | |

Seed 46 takes another course since, and its story has no unit test. No sweep went beyond 2,000 seeds.

Each change had passed 60 seeds by itself. That finds nothing rarer than 1 in 30.
