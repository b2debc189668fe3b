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

## Ten thousand seeds

At `7a430f0c`, 19 of 10,000 failed, and none of them was among the first 2,000. They ran 533,837 simulated seconds, with 253,122 faults and 257,959 exact restores.

| Seeds | Cause | State |
| --- | --- | --- |
| 3122, 3717, 4296, 4301, 7382 | [A standby refused its own moment](bugs/standby-refuses-its-own-moment.md) | Fixed |
| 4571 | [A standby stuck at a moment that had become unproven](bugs/standby-sticks-at-a-moment-that-became-unproven.md) | Fixed |
| 6230 | [Retention thinned a silent volume's last exact moment](bugs/retention-thins-a-silent-volumes-last-exact-moment.md) | Fixed |
| 2071, 5710 | The judge's. A host that was away while another joined its group may be a snapshot from before a bypass, so the refusal was right | [The judge is mended](loosened-tests.md) |
| 6442, 6892 | The judge's. It counted a standby's moment that lacked a volume as a point of the group | The same |
| 4717, 6106 | [`latest` was dated inside a bypass](bugs/latest-can-be-dated-inside-a-bypass.md), and a standby took that date | Open |
| 2813 | [A stale guess opened a dispute of clocks](bugs/stale-guess-opens-a-dispute-of-clocks.md) | Fixed |
| 4535 | [A kill before a change was dated widened its gap](bugs/kill-before-dating-widens-a-gap.md) | Open |
| 8664 | A standby's moment held a write from 36 ms later. It looks like [a paused machine's label](bugs/paused-machine-mislabels-history.md) | Not confirmed |
| 9396 | `latest` was dated 6 s after its bytes. It looks like 4717 | Not confirmed |
| 9043 | It looks like 2071 | Not confirmed |
| 9047 | It looks like 3122 | Not confirmed |

## The sweeps after that

Each commit moves the random numbers, so a seed is one story only at its own commit.

| Commit | Failed | Causes |
| --- | --- | --- |
| `b48ea5ed` | 8 of 2,000 | 585 and 1517: the new refusal of a held-back `latest` named only `--from`, so the simulated operator never went on. It now names `--supersede` too. 717, 1650 and 1739 log that refusal and time out alike, but were not traced. 249: [a reverted leader's own write](bugs/reverted-leaders-own-write-opens-a-gap.md). 1484: [a catalogue without a failover's doubt](bugs/catalogue-lacks-a-failovers-doubt.md). 1567: [a date from a fenced cluster](bugs/standby-takes-a-date-from-a-fenced-cluster.md). All four causes are fixed |

## Three of 2,000 at `27729cde`

| Seed | Cause |
| --- | --- |
| 20 | The judge's, below |
| 34 | [An open bug](bugs/latest-can-be-dated-inside-a-bypass.md), through a standby. A pause in the same seed had no part in it |
| 832 | [A pack that came back did not serve its text](bugs/pack-that-comes-back-does-not-serve-its-text.md). Fixed |

In seed 20 the auditor asked a `gap` group to ship at 2.395 s. A host lost power at 2.747 s, having vouched up to 2.343 s, and was back at 6.7 s. The moments between are unproven, as [the manual says](../docs/overload.md).
So the leader answered with 2.343 s, and `latest` in the store was that moment. The judge took any answer to promise the time of the question, unless a splitter had stopped cleanly, a node had stopped or a host was given up.
`varve wait --shipped` does not: it compares the answer with the last write.

Now, in a `gap` group, a question that falls in one of that group's absences promises at least the moment before it. The absences are the simulator's own record, with the second that a splitter may go unheard on each side. The answer can only raise that.

## Seeds 2001 to 5000 at `24c72014`

Ten failed.

| Seeds | Cause |
| --- | --- |
| 2873, 4203, 4591 | The same complaint as 832. The first two pass with its fix, unshifted. The third was not tried |
| 3591, 4082 | The judge's. A time lay in a dispute of clocks and in an unproven stretch. The judge allowed its refusal only for the first reason, and the product gave the second. Now either will do if the log lists both, and each still needs its fault |
| 2646 | The judge's. Two collections healed one pack at once, and outbid each other up to its last version, which healing may store any number of times. The judge now allows that one key of a pack that was away |
| 3253 | [A comparison waited for a lost position](bugs/comparison-waits-for-a-lost-position.md). Open |
| 4904 | [Absent objects left a comparison's moments unproven](bugs/absent-objects-leave-a-comparison-unproven.md). Open |
| 4674 | Not confirmed. A leader stood still for 2.3 s while both other nodes restarted. The correction was later taken for a step of most clocks, and its group refused every time since its start, and not only those since the pause |
| 2692 | Not confirmed. Every node went back with its memory, and the gap took in a moment that the standby held. The bucket was adopted before the standby had moved on, so it refused to follow without `--take-back`. Why the gap reached back over a stored moment was not traced |

At `39f24ba6` and at `aa697439`, only seed 1821 of the first 2,000 fails, of [that comparison](bugs/comparison-waits-for-a-lost-position.md). No later seed was swept at those commits.

Seed 2068 failed on `27729cde` with the fix of 832, and without the judge's change for seed 20. It looks like that one, and was not traced.

## The first 2,000 seeds at `91c5c2bb`

Two failed, both by the simulator's own fault.

| Seed | Cause |
| --- | --- |
| 630 | The judge's. Every copy was lost twice, a later gap took in the moment that the standby held, and then another cluster adopted the bucket. The standby keeps those bytes and asks for `--take-back`, as it should. Now the judge takes it back and then demands `latest` as before, but only after an adoption, and only if the store refuses the held moment as in a gap. By its description, 2692 above is the same |
| 1470 | The harness's. A host that had started alone was refused as stale after the faults were over. It restarted, and its applications wrote for ever, while the judge waited for history to equal a resting primary. Such a host now stays at rest. The judge is unchanged |

## Three seeds at `bf077de2`

| Seed | Cause |
| --- | --- |
| 1118 | [An open bug](bugs/latest-can-be-dated-inside-a-bypass.md), through a standby, as seed 34 was. It is a known seed |
| 1306 | The judge's, below |
| 1384 | The judge's, below |

The first guess for the last two was `6969ac95`, which changed the time that a wait for shipping answers. But in both the judge demanded a later moment than the answer, which it took from the time of the question.

In seed 1306 a host was killed at 1.70 s, and its promise not to bypass ran out at 2.77 s. A wait at 3.28 s was answered with 2.77 s. The host lost power, and was back at 15.7 s.
Since `d6a46855` such a silence stays unproven, so `latest` in the store was still 2.77 s, with a warning and with every saved write. The judge allowed that date only while the host was silent.
Now it also does if `latest` is held back and a host has come back from a reboot since the shipped moment. The bytes must fit the date, and have every write that was saved before the question, or before the order if there was a bypass.

In seed 1384 the host of a `gap` group was cut off at 1.50 s, went on alone at 2.37 s, and lost power at 2.69 s and at 5.41 s. The gap runs from 1.49 s, and the moments after it were unproven. So three waits were answered with 1.49 s, and `latest` was that moment.
The judge took them to promise the moment before the absences, about 1.63 s, which is inside the gap. Now, if that moment falls in a stall that the simulator itself has recorded, a wait promises at least the moment before the stall. The answer can only raise that.

## Six thousand more at `7a430f0c`

Of the seeds from 8200001, 18 failed. A model traced them by reading, and each cause was looked for again at `6517a7a3`.

| Seeds | Cause | State |
| --- | --- | --- |
| 8203545 | [A catalogue was read back from an empty store](bugs/catalogue-read-back-from-an-empty-store-is-called-shipped.md) | Fixed |
| 8201590, 8203463 | [`latest` was dated inside a bypass](bugs/latest-can-be-dated-inside-a-bypass.md) | Fixed, and the judge's excuse is gone |
| 8200293, 8201050, 8203271, 8203802, 8205081 | [A standby refused its own moment](bugs/standby-refuses-its-own-moment.md) | It had been fixed |
| 8203158 | [A standby took a date from a fenced cluster](bugs/standby-takes-a-date-from-a-fenced-cluster.md) | The same |
| 8202499 | [A reverted leader's own write](bugs/reverted-leaders-own-write-opens-a-gap.md), as far as the trace shows | The same |
| 8205327, 8203341 | The judge's, as in the seeds 20 and 3591 above | The same |
| 8200858, 8205112 | A host was away while another joined its group, as in 2071 above | The same |
| 8205065 | [A restarted splitter held its own volumes](bugs/dead-host-holds-a-newcomers-latest.md#a-splitter-that-returns-without-a-volume) | Fixed |
| 8203648, 8204329 | The judge's. It wanted a fault for an unproven stretch before the group's first point | [The judge is mended](loosened-tests.md#the-simulators-judges-narrowed) |
| 8202082 | The harness's. The mover filled a disk from a moment of an unfinished comparison | The same |

None of these seeds was replayed with its fix, since they have all shifted. Each of the product's fixed causes has a unit test.

## New seeds, from 9000001

| Code | Seeds | Failed |
| --- | --- | --- |
| `8fa29881` with the first form of the next | 9000001 to 9000400 | None |
| `bbb20897`, but with the look for a catalogue always last | 9000401 to 9001400 | None |
| `70bdd12b` with the first form of `afcbd4b9` | 9001401 to about 9001530 | 6, all of [that form](bugs/standby-overwrites-unseen-writes.md) |
| `86975f8d` with `afcbd4b9` | 9001401 to 9002400 | None |
| `8faa989b` | 9002401 to about 9003110, where the sweep was stopped | None |

Of the first 2,000 at `41bf4974`, one failed: in 1229 [a pause passed for a step](bugs/paused-machine-mislabels-history.md#a-pause-that-passed-for-a-step). That is fixed.

At `72a9db2c` with that fix, only seed 1066 of the first 2,000 failed, by the judge's fault. It passes, unshifted, with the mended judge. A group's only host went unheard while its nodes were down, lost power, and was back at 27.6 s. A second host had joined at 26.0 s. The first one's silence rightly stayed unproven, and [the judge now allows that](loosened-tests.md#the-simulators-judges-narrowed).

## Three seeds at `a21e946d`

| Seed | Cause |
| --- | --- |
| 1082 | [A lost write hid in a range that was followed](bugs/lost-write-hides-in-a-followed-range.md). Fixed, but for a narrower case |
| 1663 | [A snapshot brought back a leave to go alone](bugs/snapshot-brings-back-a-leave-to-go-alone.md). Open |
| 5013 | The judge's. A host stopped cleanly, started alone, and went back to a snapshot from 0.1 ms into that start. The moments were rightly unproven, but the judge took the start for a write, and demanded a gap. It passes, unshifted, with [the mended judge](loosened-tests.md#a-start-that-changes-nothing) |

## Seed 301 at `ad88c50e`

A journal still had saved writes that no rescue gave. Its node had met a read error while it swept an old stream, and then rested for a minute, though the disk worked again after 2 s. The judge looked before that minute ended, so nothing was lost.
A node now rests only as long as the reads have been failing, up to that minute. The seed passes with the same faults, and the writes are stored at 17.7 s.

**Wrong guess:** that the ends of earlier epochs had not been moved back when the log lost its records. They are.
