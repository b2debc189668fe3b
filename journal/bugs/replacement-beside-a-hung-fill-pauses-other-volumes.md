# A replacement beside a hung fill pauses the other volumes

**Found by** a model, by reading its own [fix](replacement-beside-a-hung-fill-holds-every-client.md). **State:** fixed.

## How it showed

`protect --replace` beside a fill whose disk hangs holds the other volumes for about 11 s before it is refused.

## Cause

The old splitter waits for the fill's write only after it has paused every client.

## The fix

Before it pauses anyone, the old splitter waits for the edits that are under way just then, and refuses if one takes 10 s. Later ones do not count, so a busy fill needs no moment without writes, which is why waiting beforehand had been rejected.
A disk that begins to hang during the replacement itself is still found by the stop, as any primary's would be.

## Test

`test_a_fill_whose_write_hangs_refuses_a_replacement_and_goes_on_later` now requires that the old splitter never tried to stop its volumes.
