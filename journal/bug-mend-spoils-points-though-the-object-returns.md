# Mending spoiled points for good, though the lost object came back

Found by a model that reviewed the code, and shown by a model tester. It is mended only in part.

## How it showed

A segment of a 20 GiB volume was away for nine seconds during `check`. A bookmark that was pinned then exited with 6 for good, and later checks found no damage.

## Cause

An open span cannot close while a segment is lost. If waiting would make it too long, the leader closes it with a checkpoint that maps the unknown ranges to a pack that does not exist. It did that at once if over 16 GiB were unknown.
And a walk skips what the moment before a checkpoint showed already, so once the segment was back, it never met those ranges.

## What is fixed

- The size of the unknown ranges no longer counts. The span waits for 192 commits, as it did for small volumes. Our first form forgot that the leader looks at that limit only when it is asked to mend, so a terabyte's copy would have been one span. Healing now asks every minute.
- A check reads every leaf anyway. If one names the missing pack, it walks that checkpoint whole, and so names the spoiled points. That finds those that 0.2.0 spoiled too.

## What is not

If the object is away for over 192 commits and the copy from the primary has not ended, the points from that checkpoint until the copy's end stay spoiled when it returns. We saw two ways, and built neither:

| Way | What stands in it |
| --- | --- |
| Add a layer to each such checkpoint once the object is back | The ledger, and a collection's second mark, rely on closed spans never changing. The new layer would be swept as an orphan |
| Let a reader follow a lost range to the moment before the checkpoint | Every reader of extents must learn that, and retention must keep that moment for as long as a later one needs it. This is the one that we would build |

## Tests and cost

`LostTimelineObject.ACheckpointWaitsForItHoweverLargeTheVolumesAre` and `LostTimelineObject.ACheckNamesWhatACheckpointCalledUnknownAlsoOnceItIsBack`. While a large volume is copied again, its open span grows to four times its usual length.
