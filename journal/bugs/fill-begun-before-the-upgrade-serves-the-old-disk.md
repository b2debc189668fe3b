# A fill that was begun without all its sums served the old disk

**Found by** a model tester of the fixes. **State:** fixed.

It is what the fix of [a finished fill that took the damaged old disk](finished-fill-takes-the-damaged-old-disk-after-a-replay.md) had left, and no regression.

## How it showed

A build from after 0.2.0 and before that fix began a fill, and the application replayed its log. A later program finished it. It was run again while its path led to the old disk, and served 8,192 blocks of rubbish as the moment, in 2 of 2 runs.

## Cause

For a plan without `has_all_sums`, a copy was accepted with no comparison, since the writes that have no sums would have failed it.

We had thought that no release writes such plans. But a fill that 0.2.0 began gets one too, once it goes on under a later release.

## Options

| Option | |
| --- | --- |
| Always ask at a terminal | It also refuses a copy that shows every write, such as those of the stored fixtures |
| Pass over every range in the log of changes | The old disk may be damaged just there |
| **Compare every copy of a finished target** | Built. A page may differ from the moment only if it has a sum, or a sample of a client's write that the copy holds. A sample whose page has no sum must be there, finished or not |

## Cost and test

A true copy with writes from before the upgrade that were never sampled now needs an answer at a terminal. A disk that lacks nothing but such writes leaves no evidence, as with [other changes that have no sum](fill-takes-the-old-disk-after-a-log-replay.md).

`test_an_earlier_estate_carries_on` now finishes each fixture's fill, and offers it a damaged copy. It fails without the fix.

## The last case

That disk still passed, so the first option has replaced the third: a fill that lacks some sums takes no copy of its target without an answer at a terminal. The same test shows that such fixtures ask.
