# A refused pack slows readers after it is healed

**Found by** a model, by reading its own [fix](refused-pack-is-not-rebuilt.md).

## How it showed

A healed pack's refused version costs each new reader 20 s. A missing pack that the scrub meets shows in `status` only after the next collection.

## Cause

The old version stays until the pack expires, and each process proves its refusal anew. An absence is recorded only by a check, which only a routine collection begins.

## The fix

A reader that has waited 4 s for a pack's first version asks whether there may be a later one, and takes that. Deleting the refused version would be faster, but it may be sound.
A missing pack that the scrub meets now begins a check at once, unless it is condemned, and so may be rightly gone.

## Tests and cost

`Refused.AHealedPackDoesNotMakeReadersWaitForTheRefusal` and `Scrub.NamesAMissingPackBeforeTheNextCollection`. One more small request for each directory that takes over 4 s. Such a pack still costs each new reader those 4 s.
