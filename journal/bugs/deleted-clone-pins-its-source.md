# A deleted clone pins its source

**Found by** a model tester. **State:** fixed.

## How it showed

A clone's splitter stopped within a minute of its fill, and the clone was deleted. The bookmark `filled-ID` stayed pinned in the source for good.

## Cause

That pin lasts while the source could yet report a gap over the point. Only the clone's splitter ever asked whether that time was over.

## The fix

A collection drops such a pin once no gap can open over its point, whoever made it. The deletion of a group drops the pins of its ended fills at once.

Neither would do alone. A clone's host may be lost with no deletion. And while the source's splitter is stopped a gap can always open, so the pin would outlast its clone.
A `fill-` pin stays at a deletion, since the splitter of a deleted group goes on filling its disk.

## Tests

`HalfFilled.AnEndedFillsPinGoesThoughItsSplitterNeverRunsAgain`, and `tests/known_issues/fixed/deleted-clone-pins-its-source.py`.
