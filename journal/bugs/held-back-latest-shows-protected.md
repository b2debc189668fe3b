# A group shows as protected while its `latest` is held back

**Found by** a model, while it checked the tests that had changed. **State:** fixed.

## How it showed

After a splitter stops together with its nodes, `latest` lacks new saved writes until the whole primary is compared, while `status` says `protected`.

## Cause

Moments during that comparison are [refused](../exact-or-refused.md), but the group's state and `wait --protected` do not count that.

## The first fix

The cause `comparing` gives the group and the volume the state `in-doubt`. `wait --shipped` waits for the comparison's end.
We first made `wait --protected` wait for it too, and took that back. That command is promised to end once first copies and gaps are over, and a comparison cannot end while the store is down. The capture of the fixtures, which does just that, timed out.
Scheduled bookmarks go on, since they are exact once the comparison has found nothing.

## Its test

`Diagnosis.AComparisonThatHoldsLatestBackIsNotCalledProtected`.

## A comparison that outlasted a test

One of eight runs of the promise checker under AddressSanitizer, at a load of 250, ended with `wait --shipped` timing out. Everything had been killed, and a node was deafened 11 s later. Eight volumes were compared within 90 s. The ninth had not been after 277 s, with no line in any log. It had 4,281 overwritten ranges to check, most at a position of their own. We have not established whether it was slow or stuck.

## Wider than we thought

In a `gap` group, the second checker found the time that `wait --protected` prints refused for good, also after a splitter's kill alone. And under AddressSanitizer, with steady writes and a load near 200, comparisons of 4 MiB took from 10 s to over 155 s.

## Why it was slow

By reading, six things added up. We did not time them apart.

| Cause | Now |
| --- | --- |
| The overwritten ranges in each MiB, of each position, were one request. Eight went at once, but the node served them in turn through one reader, and dropped that after each, so it opened the moment and listed the unshipped tail again | One pass serves up to 16,384 ranges or 32 MiB, in the order of the packs. It is the rollback's kind of pass, so no message is new |
| The record of what had been summed was dropped each minute, so a busy page got a new sum each minute, and a volume that waited for its turn piled them up | Only the position moves on. The record is dropped at 20,000 ranges, as before |
| A host compared one volume at a time, and rested for half of it | Eight at a time, with no rest, while moments are refused. The weekly comparison is as it was |
| A failure cost 30 s, and a start 5 s if the volume was not yet protected | 1 s, which doubles up to 30, and 0.1 s |
| A checksum that a write had touched in part was asked for again, for as long as writes kept touching what was left | That rest is read first, and compared with history at that very position |
| Each failure began a span of 256 GiB again | The next span is a quarter as long, down to 1 GiB |

We found one true hang. A comparison with 100,000 candidates begins a second pass in the midst of its first. A node runs 32 passes, so 32 such volumes each waited for a place that another held, until the node forgot them after five minutes and they began again. A volume that has a pass now gets its second from 32 more places. That needs large volumes, so it is not what the checker met.

**Wrong guess:** that each overwritten range has a position of its own, as was noted above. In 15 s of unaligned writes, all 276 had the same. We did not find how that run came to have so many. A pass serves one position, so such a file would still be slow.

Our first test of the bulk passed on the old code too, since its volume of 2 MiB took only a few requests. So on a small volume the cause was more likely the writes that kept a comparison from ending, or the wait for a turn.

| Option | Why not |
| --- | --- |
| Send the sums to a node, which compares them | It would spare the bytes' way over the LAN, and could use a pack's sums for whole pieces. But a request that outlasts its timeout begins again, so it needs all that a pass has, for a second kind of message |
| Keep a sum for each 4 KiB, to match the packs' | A database's pages have only a whole sum there, and the file's format would change |

## Measured

`-m bench.rechecks`, with both programs built with the `dev` preset, one run each, old first. The machine's load was 85 to 145 on 32 cores, so these are rough. The time runs from the first read after the crash until every volume has been compared. Every restore was exact.

| Volumes | Writes | Before, s | After, s |
| --- | --- | --- | --- |
| 1 of 4 MiB | 2 MB/s, unaligned | 3.7 | 3.9 |
| 3 of 4 MiB | 15 MB/s, unaligned | 12.6 | 6.4 |
| 9 of 4 MiB | 2 MB/s, unaligned | 20.5 | 5.5 |
| 1 of 512 MiB | 5 MB/s | 24.3 | 5.1 |

The 78 s under AddressSanitizer were not reproduced: that build was not timed.

## The wait

`wait --protected` now passes only with a time that is in no doubt, so it waits for the comparison. A time in a doubt that has ended unproven, as after a `gap` group's crash, moves on to that doubt's end. The capture of the fixtures waits for `comparing` instead. It does not judge the clocks: a time that is refused for those is still printed.

## Tests

`Blackout.AComparisonMakesNoRoundTripForEachWriteAndEndsWhileTheHostWrites`, `Blackout.AComparisonThatHasFailedOnceIsSoonTriedAgain`, `Blackout.AVolumeIsComparedWhileAnotherOfItsHostIsSlow`, `Comparison.EndsAndFindsADifferenceBesideWritesThatNeverCease`, `Comparison.GetsItsSecondPassFromANodeThatIsFullOfFirstOnes`, `test_a_comparison_after_a_crash_shows_and_is_waited_for` and `test_a_wait_beside_a_dead_splitter_of_a_gap_group_gives_a_time_that_restores`.
