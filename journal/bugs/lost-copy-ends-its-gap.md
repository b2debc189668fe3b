# A gap ended though every journal had lost its copy

Found by the simulator: seed 704384 at `aa796c99`.

## How it showed

A host came back from writing alone, and copied what it had written. The journals acknowledged that and kept none of it, and all machines lost power 280 ms later. After the restart the splitter had nothing left to copy, and ended the gap. History then had later writes without those, and a standby took such a moment. It was marked as unproven.

## Cause

A checkpoint stores the dirty ranges together with the last acknowledged write, and a log that lacks that write is copied again. But the copier cleared ranges at once, while the count was brought up to date every 100 ms. A checkpoint in between forgot the ranges, and did not know of the writes that had carried them.

## Fix

The copier raises the count whenever it clears a range.

## Test

`Blackout.ACopyThatEveryJournalLostIsMadeAgainBeforeTheGapEnds`. Its first version passed without the fix: the write that stalls is in doubt, so the next start followed the primary there anyway. The loss needs a second write, made alone.

The fix changes what a splitter reports, so the seed takes another course from its 20th second. Its passing proves nothing, and the test stands in for it.
