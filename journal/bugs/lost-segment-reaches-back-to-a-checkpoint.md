# A lost segment spoils the idle time before it

**Found by** a model, [while it tested the mirror](../mirror.md#a-point-that-needed-a-later-segment).

## How it showed

A group makes a checkpoint, and gets a bookmark while it is idle. The next segment is then lost.

## Cause

A reference to a segment says where it ends, and not where it begins. So `segments_between` takes the next segment for any time after the last one's end.

## The fix

A reference now has its segment's first change, and `segments_between` leaves out one that begins after the moment. A check dates the loss from there too.

Thinning still keeps the reference to that next segment. A closed span's last reference is how a reader knows that the span reaches a moment, so without it the idle point would count as thinned away.

## Tests and cost

`LostSegment.SpoilsNoneOfTheIdleTimeBeforeIt`, and the case. About 15 bytes for each segment in catalogues and pages. Segments that 0.4.0 stored do not say where they begin, and behave as before.
