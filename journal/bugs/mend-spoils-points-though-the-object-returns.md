# Mending spoiled points for good, though the lost object came back

Found by a model that reviewed the code, and shown by a model tester.

## How it showed

A segment of a 20 GiB volume was away for nine seconds during `check`. A bookmark that was pinned then exited with 6 for good, and later checks found no damage.

## Cause

An open span cannot close while a segment is lost. If waiting would make it too long, the leader closes it with a checkpoint that maps the unknown ranges to a pack that does not exist. It did that at once if over 16 GiB were unknown.
Nothing led back from those ranges to the span that had them. And a walk skips what the moment before a checkpoint showed already, so once the segment was back, it never met them.

## The first fix

- The size of the unknown ranges no longer counts. The span waits for 192 commits, as it did for small volumes. Our first form forgot that the leader looks at that limit only when it is asked to mend, so a terabyte's copy would have been one span. Healing now asks every minute.
- A check reads every leaf anyway. If one names the missing pack, it walks that checkpoint whole, and so names the spoiled points. That finds those that 0.2.0 spoiled too.

That left an object that is away for longer, while the copy from the primary has not ended.

## The second

| Option | |
| --- | --- |
| Never close the span | The catalogue is one value in etcd, and grows with each segment while a host is off |
| Add a layer to each such checkpoint once the object is back | The ledger, and a collection's second mark, rely on closed spans never changing. The new layer would be swept as an orphan |
| Let a lost range name the closed span's end | No retained point has that moment, so the walk, the sheets and thinning would each need a new kind of root |
| **Let it name the moment one nanosecond before that end, and retain that like a pinned point** | Collection needs no change, and holds what the lost object may name, as for any spoiled point |

That moment is the checkpoint's *fallback*. It differs from the end only in the last record's ranges, and those are known if the newest segment is. We had feared that every reader of extents must learn of it. But all read through one
function of `Moment`, and checks through one of the walk.

- The lost piece names its fallback by a checksum. A time does not fit a piece's stored offset. "The newest fallback before this moment" would give wrong bytes to a reader whose own fallback had expired.
- Writes only ever cover lost ranges, so the first retained moment after a checkpoint shows all that any does. Thinning scans that one, stops at the first such range, and drops the fallback if there is none. If it cannot read that moment, it keeps it.
- A fallback may show the lost ranges of an earlier checkpoint, so the newest is handled first.
- Retention must only shrink, so the fallback must still be retained when the checkpoint is made. Thinning keeps that moment while the open span is too long.
- If the newest segment is itself lost, the checkpoint waits for the next commit. At first it was made without a fallback at 384 commits. See below.

## The third

No checkpoint is now made without a fallback. The limit of 384 commits kept the catalogue small, at the price of points that were spoiled for good, and it only mattered for a store that has lost the newest segment at every try.
Such a store adds about 40 bytes to the catalogue with each commit, until etcd refuses it and shipping stops with an error. Stopping at 384, as was proposed, would also stop the one thing that ends the wait: a new segment that stays.

Points that an earlier release spoiled have no fallback, and stay spoiled. `check` names them. Their lost ranges do not say which checkpoint made them, and that release neither retained the moment before nor spared what only that moment needed.

## Tests and cost

`LostSegment.APointFromAfterTheCheckpointIsWholeOnceItIsBackAndCostsNothingOnceItHasExpired` runs real nodes, with collections before and after the return.
`LostTimelineObject.EveryMomentIsWholeOnceTheyAreBackHoweverHistoryIsThinned` compares up to three nested losses with a model. The first fix has `LostTimelineObject.ACheckpointWaitsForItHoweverLargeTheVolumesAre` and `ACheckNamesWhatACheckpointWithoutAFallbackCalledUnknownAlsoOnceItIsBack`.

The timeline's root has one more field. One more point is retained, and listed, until those ranges have been rewritten in every retained moment. If the object returns before a host has sent them, that may be long.
Until then each collection scans a part of one moment's map. While a large volume is copied again, its open span grows to four times its usual length.

`LostTimelineObject.NoPointIsSpoiledForGoodHoweverLongTheNewestSegmentIsAway` shows the third.

## A second model's reading

The test asserts that no new point is spoiled. The row stays open for the points that an earlier release spoiled. Where their objects have been collected nothing can help, but no argument was made for a bucket that still has them all.

## The fourth: linking old checkpoints

The reading was right. While such a checkpoint is within `keep_all`, the span before it is whole, and its end has the true content of every lost range.

| Option | |
| --- | --- |
| Let a reader go back span by span | Thinning drops the spans between, and a collection would not know what to keep |
| Give it an ordinary fallback | Those checkpoints were made because the newest segment was lost, so the last record's ranges are lost too. That would give wrong bytes |
| Search each timeline once, on its leader | It reads a layer for each span of three days, between two commits, in every cluster |
| **Retain the moments on both sides of the last record, and keep such a span to its end** | Built. For any other span, that marks nothing new |

A check that meets the missing pack looks for these checkpoints, and has the leader record both moments as fallbacks. So does a collection before it thins, while that damage is on record.
A lost piece that names no fallback belongs to the last linked checkpoint up to its moment. We had rejected that rule for its wrong bytes, and three things now prevent those:
all checkpoints since `all_since` are linked at once or none is, a reader that cannot open one does not go on to an earlier one, and a reader whose moment has expired is refused when it takes a newer catalogue.

Our first form looked only in the groups that the damage spoils, and the real release's case still failed. Once the segments are back, a check names the pack but no group.

`OldCheckpoint.*` compares two such checkpoints with a model, under thinning. `test_a_point_that_the_old_release_spoiled_is_whole_once_its_objects_are_back` has the last release make one.

What is left is a checkpoint that had left `keep_all` before it was linked. That thinning cut the closed span's last segments from its page, and the collection swept them, with the data that only they named.
Two histories that differ only in those writes then leave the same bucket, so no design can restore the point in both. `check` still names it.

## A second model's check

The limit is accepted where an earlier release did the thinning, since the bytes are gone. It is not accepted where this one does. A collection links only while that damage is on record in etcd.
By reading, if the record is missing, as in a new etcd, and no check runs within `keep_all`, it sweeps what linking needed. Linking each timeline once before its first thinning would prevent that, and the table rejects it only for its cost. That stays an open row.

## The fifth: link before the first thinning

**A timeline is thinned only once it has been searched in this era.** The records of damage no longer play a part.

| Where to note the search | |
| --- | --- |
| Nowhere, or in memory | Each collection, or each node after each start, would read a layer for every span of three days |
| In the timeline's root | It would outlast `adopt`, but takes a new stored field and a commit for every group |
| **One value in etcd: the era and the groups** | Built (`collection/linked`). Losing it only repeats the search |

A lost page ends the search, and that used to look like finding nothing. Leaving the group off the list is not enough: thinning would go on, and the page's return would come too late.
So the group waits until the page is back or given up. The search then begins after that page, which is safe because a reader never takes a later checkpoint for an earlier one.

Our first form let a dry run skip the search, and the wait then had no end. The dry run thinned the lost page away and showed no loss, and `gc --accept-loss` gives up only what a dry run shows.

The cost is one read of etcd in each collection, and the top layer of each span within `keep_all`, once. That was not timed. A group that this release created is searched too, at its first collection.

Three tests in `tests/unit/collect/old_checkpoints_test.cc` adopt a bucket with such a checkpoint, and failed before:
`OldCheckpoint.IsLinkedBeforeItIsThinnedThoughNoDamageIsOnRecord`, `IsNotThinnedWhileALostPageHidesIt` and `HoldsUpThinningOnlyUntilTheLostPageIsGivenUp`.
What is left is the accepted limit, a checkpoint that an earlier release has thinned.
