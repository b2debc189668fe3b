# The kit serves a moment inside a gap

**Found by** a model tester. **State:** open.

## How it showed

A primary is changed while its splitter is stopped, and a later bookmark is shipped. The splitter starts during an outage of the store, and the gap is found: the cluster refuses the bookmark with 4. The site is then lost, and the store returns. With the kit, the bookmark restores with exit 0 and no warning, and differs from what the disk held.

## Cause

By reading: a reader with only the kit knows only the gaps that were shipped. This one was found while the store was down, and was lost with the site.

## What was tried

No fix has been tried. The bucket equals that of a plain stop, a bookmark and a shipment.

## Test

`tests/known_issues/wrong/kit-restore-serves-a-gap-with-no-warning.py` is expected to fail.
