# A lost write hid in a range that was followed

**Found by** seed 1082 of the simulator, at `a21e946d`. **State:** fixed, but for the case at the end.

## How it showed

Every node's disk stopped syncing at 16.654 s, and the whole site lost power at 16.682 s. The journals kept version 40 of `v1`, 8 KiB at 32768, and lost version 41, 40 bytes at 36313, which had been acknowledged.
Its host was back at 20.6 s, followed its primary in 16.4 KB, and found no difference. The moment 19.218 s then restored as exact, with other hosts' later writes and without version 41.

## Cause

Before a start follows its primary where [an intent](../write-intents.md) lies beyond the log's end, it keeps checksums of those ranges for the recheck. It leaves out the ranges of logged writes that may not have reached the primary, since those can differ after an honest power cut.

It took those from the tally and the log's last report, which lag by about 100 ms after a power cut. So versions 39 and 40 counted as under way, version 41 lay wholly inside 40, and nothing was summed. The step then erased the only trace.
The list of intents for version 41 said that 40 had been acknowledged, but that number was only used to find a log that is too short. The changes just before `a21e946d` have no part in it.

## Options

| Option | Verdict |
| --- | --- |
| Sum every intent's range | An honest power cut would open a gap, if a logged write there had not reached the primary |
| Leave the moments unproven whenever an intent overlaps a write that is under way | Honest power cuts would cost sound moments for good, and after a run of writes nearly always |
| Also narrow what is followed, and what explains a changed page | The tally's pages are older than the intents, so our own writes would pass for another program's |
| **Leave out only writes after the last that the intents call acknowledged** | Built. It adds no sync and no stored field |

## Test

`Blackout.ALostWriteIsAGapThoughItLiesInsideTheLastThatTheLogKept` fails without the fix. Seed 1082 passes with it on `a21e946d`, and its log is the same until the host has returned.

## What is left

By reading: no synced list may say that the earlier write was acknowledged. That is so if both writes were under way together, if they were part of a sequential run, which syncs no intents, or if the state directory dropped its syncs too.
A lost write that lies wholly inside such writes is still followed unseen. The primary and all moments from the step on have it. Those from the write to the step lack it, and pass for exact.

A start could tell by the bytes: after an honest cut, each sector there is as history had it before or after one of the logged writes. That needs history's bytes at several positions, and is not built.

[Early writes](../primary-beside-the-journals.md#what-one-sync-cannot-tell) do not widen it. Where any were listed, the start leaves the host's downtime unproven, which covers this case too for a host that was committing steadily.
The same word to the log could be given whenever an intent overlaps a write that is under way. In a `slow` group of several hosts, honest power cuts would then cost exact moments, so it is not.
