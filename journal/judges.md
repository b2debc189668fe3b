# What the judges may excuse

When a seed failed for a known bug, we used to teach the judge to accept it. The bugs were then fixed and the excuses stayed, so nothing would have noticed their return.
A model that had written none of them took each out, and put back only what the manual itself allows.

## The simulator

| The excuse was | It is now | Why that much is right |
| --- | --- | --- |
| Any moment after a meddled volume's last write may become a gap | Only from 2 s before the change. If the change is evident, only until the next start | A host knows the log's time only from replies, which are late. It errs early, and believes its file's time only within 2 s. Beside a running splitter a gap begins at the last clean check, up to `kLongestUnchecked` earlier |
| An evident change is suspect until any later gap | Suspect without a break until a gap that begins by the file's change time, or by the start if a snapshot has taken that time back | That is the manual's table |
| Where another program wrote, any byte will do | Its byte, or one that the volume had just before | A roll forward has no third source |
| A roll forward may go over another's write | Not after a kill outside a copy, if the start took under 2 s, no read failed, and history still has each version | See below |
| In a `gap` group, or after harm to a node, no moment need be marked for lacking another's write | Only if the change was not evident, and a stall or a start really opened a gap after it | That copy expects a difference, so [no evidence is left](bugs/recopy-hides-an-outside-write.md) |
| After a power cut in a copy, with short retention, the primary may be any mix of sent bytes | It is one whole version, outside the ranges of the writes that were in flight into that copy | Those were never acknowledged, so a disk may tear them. Thinned history no longer says which bytes they wrote |
| A host without its state directory may lose unflushed writes. Every start had `--supersede` | It must have them all, or be refused. Only the next start has `--supersede`. A refusal needs a wiped or meddled host | The operator has then agreed to the loss |
| Once two nodes were harmed or a host was meddled with, any later power cut may take unflushed writes | Only the first start after that event | A start syncs the primary |
| A host that has forgotten its state may come back with any bytes | Only one that went back to before it wrote alone may lack saved writes, and it must be one whole version | Those writes are on no disk |
| After harm beyond the copies, a moment in a rollback may be anything | Gone | |
| An unproven moment is, volume by volume, any earlier version | Only the volumes of hosts that can have lost writes may lag, and not behind what the store has given for an earlier moment. It gives the same bytes twice, unless every copy was harmed | One host may have vouched for its writes and another not, so there is no one prefix of the whole group's writes. There is one of the log |
| A `latest` that is held back may be any moment | None that was restored before may be newer, unless that was taken back or has expired | |
| After an adoption, `latest` may be refused if the last wait for the store failed | Not if the store has ever given a point | |

Three failures came of this, all of them the judge's:

- Two were hosts that went back to just before they wrote alone. The manual lists that as without a fix.
- In one, a fenced cluster's last catalogue landed after the adopter had read the bucket. For a second a reader found it, with a bookmark that had never been called shipped, and with the right bytes. An adopter promises only what was called shipped.

We first demanded that no roll forward ever goes over another program's write. Seven of 362 seeds with meddling broke that. In the five that we traced, the start had taken over 2 s amid other faults,
which is when it stops asking history. That is [what its fix leaves](bugs/roll-forward-over-a-direct-write.md), and the price of a start that needs no store.
Opening a gap whenever history is silent would instead cost one after each kill during an outage.

With the narrower demand, 3 seeds of 10,000 failed. In one the primary could not be read, and in one it was in its first copy, where history has nothing to compare with. The third was
[a bug](bugs/restart-of-nodes-hides-a-direct-write.md).

## Two bounds on the faults that stay

- Removals never make the wrong clocks a majority. Those seeds demand true times, which is promised only while most nodes agree. Other seeds let any number of clocks jump, and judge times as labels.
- `--copy-rate` is never so low that the copies take over a minute. It is a setting and no fault, and a copy that obeys it cannot also end within the judge's two minutes.

## New faults

| Fault | The judge allows |
| --- | --- |
| Reads fail for a while on a node's index, a primary or a state directory. Journals had this already | Nothing |
| A tenth or half of the packs, timelines, catalogues or all objects are away or refused, in the midst of the other faults | A restore that overlaps the spell may fail. A `verify` that met it must be run again |
| The bucket goes back, and what it lacks is copied in later. Or it is empty, and what it took meanwhile is gone | The same. `latest` from an old bucket alone is that bucket's latest. A catalogue that went to the empty one is reported as missing until the next commit |
| Compressed files and copies of copies, with caches from 128 KiB and a collection about every second | Nothing |

The first form emptied the bucket before the cluster had used it. Three seeds then stopped shipping, and asked for `adopt` or `check`. That is right: nothing tells a new bucket from a store without its disk,
and what was shipped there is really gone. The fault now waits for the first roster. Seven later seeds were [a bug](bugs/roster-makes-an-empty-bucket-pass-for-ours.md).

After that fix, 4 of 1,258 seeds with absent objects failed. Two were what it had left, one was [another bug](bugs/pack-from-an-empty-store-is-needed.md), and the fourth is 8664, below.

## Where the judge was too strict

Four seeds failed at `2f0e5a74` on what the manual allows. Later changes have shifted them.

**3428 and 3629** said that a moment "lacks what another wrote". Nobody else wrote. A host of a `gap` group was cut off, wrote alone, and went back with all its disks to just before that.
A moment of its silence then restored as unproven, [as promised](../docs/overload.md#the-policy). `check_meddling_is_shown` took the old bytes for another program's.
It now accepts the mark, for such a host, from its snapshot until it serves again. A first form had no such end, and so excused every later unproven moment too.

**8664** was refused because a group's only catalogue had gone to an empty store. That is right, and the judge knew only the words for a lost *newest* one.

**2448** said that a primary "came back without saved writes".

| Second | |
| --- | --- |
| 2.17 | Two nodes are wiped, and with them both copies of the group's first records. Its newest epoch survives, and the log goes on |
| 2.87 | The host has started, and writes are saved on two sound journals |
| 3.39 | The leader finds the loss, and opens a gap from the first lost record. That drops every later one too |
| 3.50 | The host loses power, and with it writes that it had not flushed |

The manual promises [a gap from that write, and all that was flushed](../docs/failures.md). The judge allowed as much only at the first start after the harm, but here the log was cut after that start.

| Option | |
| --- | --- |
| Excuse every later start | Nothing would notice a missing roll forward in a fifth of the seeds |
| Excuse a start that copies the volume | A splitter that wrongly distrusts its primary does just that |
| Look at the gaps when the run ends | Expiry has forgotten them by then |
| **Ask the leader soon after such a start** | The last saved write must have been sent while the volume was protected, and now lie in a gap that begins by the harm. Only a run that would have failed asks, so no other seed shifts |

The log of that run also gave a wrong reason for the copy, which led to [a bug](bugs/lost-write-on-a-known-page-stops-the-roll-forward.md).

## Excuses that were wider than their faults

| It was | It is now |
| --- | --- |
| Once the store had run empty, any group's newest catalogue could be missing for the rest of the run | Only that of a group whose catalogue went to the empty store, and only until both objects of a later one have landed |
| Once the bucket had gone back, every key could be written twice, differently. So could any object that was hidden | Only a pack that was really away |
| A write without a trace first synced the older edits under it, and all before those. That moved a device's count, and saved unrelated edits from a power cut | It waits in the same queue, so that no older edit undoes it. No power cut takes it, and nothing counts it |

All 452 seeds with absent objects among the first 3,000 passed with these.

## What the next sweeps found

They covered over 16,000 runs of the first 10,000 seeds, on three builds, as other fixes landed and shifted them. No one build has run all 10,000.

| Seed | Cause |
| --- | --- |
| 908, 5083 | Both labels were stored again at once, and [neither counted](bugs/roster-makes-an-empty-bucket-pass-for-ours.md) |
| 1185 | [A bug](bugs/hollowed-pack-goes-to-an-empty-store.md) that could lose a pack |
| 6031 | [A bug](bugs/switch-to-gap-lets-a-snapshot-void-points.md) that voided points |
| 8927 | [A bug](bugs/crash-in-a-resize-hides-a-direct-write.md) that overwrote another program's write |
| 9952 | The judge. A late duplicate brought a pack's first version back, its second was then away, and a collection stored that again. Either content has all that is needed. The other faults that take packs away allowed this already |

At `4fef447a`, 1,999 of the first 2,000 seeds pass. In 1662, with no fault left, `gc` does not end within two minutes. That was [a bug](bugs/absent-base-makes-a-collection-crawl.md).

Seven more seeds failed at `60873e5f`. Four are bugs: [33293](bugs/unread-page-hides-the-age-of-a-change.md), [14637](bugs/slow-answer-leaves-a-change-undated.md), and [51575 and 57360](bugs/restamped-labels-stop-a-new-cluster.md).
The judge was wrong in three, which pass at that commit with the rules below. Neither rule draws a random number, so no seed shifts.

**27633 and 31042** said that a moment "was a point, and is none any more". A host had lost power, the nodes had restarted, and the moments since were served as unproven. Another program then wrote the primary before the host served again.
The splitter cannot tell that write from one that every journal has lost, so the unproven moments became a gap, [as the manual says](../docs/failures.md). The judge now allows that only for a moment that was never served as proven,
and only if it, or an earlier one since that host went down, was served as unproven. The change must be later than the moment, with the host down throughout.

**43028** said that a change "after a clean stop" was not suspect. A host of a `gap` group stopped cleanly, started alone, wrote, and went back with both its disks to one time between that stop and that start. Its disks then agree with the log, so there is nothing to find.
The manual [promises](../docs/overload.md#the-policy) that those moments are unproven, and the judge now requires that. Disks that go back to different times, or to before the stop, are judged as before.

At `dbb4b5b4`, 4778 is [a bug](bugs/returned-copy-hides-a-lost-catalogue.md), and **892** was the judge. It said that a primary "came back without saved writes". Another program's write had left no evidence, and had outlasted a start.
The application then wrote over its last 36 bytes, and a power cut undid that. The next start found those bytes where it was about to roll forward, and [kept the primary as it was](bugs/roll-forward-over-a-direct-write.md), without its unflushed writes.
The judge allowed that only at the first start after a change. It now also does if the primary really holds a foreign byte under an unflushed write, and no write since the change was sent during a copy. Every flushed write must still be there.

## A planted bug that was missed

`roll-forward-over-a-flush` went unnoticed, because a second guard covers its test: the last look also tells of the flush. But the look is synced up to a second later, so a power cut can take it. The test now runs without the look too, and catches the bug.

## Two seeds that failed once

168 and 1078 had each failed once, and nobody had kept the message or the commit. At `2f0e5a74` each gave one trace in 16 runs, with freed memory overwritten and the allocator tuned differently.
So did those 452 seeds, in two runs. The nonces of the cipher are the only real randomness in a run. Of the containers that are keyed by an address, one is ordered within a single array, and the others are never walked.
Both seeds draw absent objects, whose first form failed three seeds wrongly, so that is the likely cause. It is not proven.

## Do they bite?

We undid fixes one at a time, and ran only the seeds that draw their faults.

| Undone | Caught |
| --- | --- |
| A commit looks for its objects | By the 36th seed |
| A roll forward looks for foreign bytes | By the 19th |
| A primary without its state directory is compared | By the 85th |
| A gap begins at the change, not at the stop. Nor as late as the next start | Not in 281 at first: a change seldom came over 2 s after the stop. With longer waits, by the 53rd and the 120th |
| A batch with folds names the bases of its early matches | **Not in 243.** It needs one base to leave the cache in mid-batch, and to be condemned just then. Only its unit test shows it |

## The check of the promises

| It accepted | Now |
| --- | --- |
| For an unproven moment, any prefix of the writes, also after meddling or a lost state directory | Only after the loss of every copy, and with all that was shipped before it |
| After a lost state directory or a change to a primary, a gap from the stop | A moment while the splitter was down, and before the change, must stay a point |
| A `gc` that never ends while faults go on | Five minutes fail the run. As with the other limits in seconds, CI leaves that to a quiet machine |

## A gap after a short stall, before the first point

Seed 7803 at `dbb4b5b4` fails with a gap "that no fault accounts for". Two volumes of a `gap` group went on alone during their first copies, which records no gap. Their sibling then went on alone after 200 ms, as it may while its group has no point to protect.
The judge knows only stalls of a whole `--max-stall`. We read this from the seed's log, and take the judge to be wrong. A gap that begins before the group's first point may now have any earlier stall of that group as its cause. Later gaps are judged as before.

## A host that wrote alone and went back

This excuse stays, as a limit. The host of a `gap` group is cut off, writes alone, and goes back with all its disks to before that. Afterwards every disk, journal and key is what it would be had the host been silent and written nothing.
No design can record a gap in one history and not in the other, and the writes are nowhere. Both are restored as unproven, which the judge requires.

## A second model's reading

The limit of a host that wrote alone and went back is accepted. The writes are on no disk, and every disk is as after a silence without writes. Only `--on-overload slow`, which makes no such writes, avoids it.

## Two judges of meddling that were wrong

In seed 7226 another program's write counted as saved before its sync had ended, and a power cut took it back. It now counts from the sync.
In seed 3347 a file went back to a snapshot, the splitter read its old times, and it got a new owner while the cluster was down. The judge wanted the gap to begin at that later time, which no splitter had seen.
