# Harmless rot hid a pack's later loss

Found by a model tester of 0.4.0.

## How it showed

A pack was on record for rot that spoiled no point. The store then lost it. `latest` failed, and was listed as restorable.

## Cause

The scrub and the comparison with the listing both skipped every object on record.

## The fix

Neither does. An object on record that goes missing needs a new check. The scrub calls for one too, unless it meets the same fault in a pack whose spoiled points are known.

## Tests and cost

`Scrub.HarmlessRotHidesNoLaterDamage`. A pack with harmless rot costs one check in each pass.
