# An interrupted check leaves sound moments unproven

**Found by** a model, by reading its own [fix](store-without-its-disk-fails-a-sound-check.md). **State:** fixed.

## How it showed

Moments during a disk's check stay unproven if a working store lacks part of the point for 2 minutes, or the splitter stops while its map cannot be saved.

## Cause

The check gives that part up, and copies it from the disk, after which it cannot be compared.

## What was tried

[Checked reads](../checked-reads.md) narrowed it: moments are now exact without the check's verdict, unless something unchecked was copied or read.
For the rest, the check would have to keep checksums of what it gives up, and compare them if the objects return. But once the disk's bytes are copied, nothing keeps the point's packs wanted, and the log has no record that makes an unproven stretch exact again.

## The fix

[A copy takes the origin's bytes](../checked-reads.md#one-rule-for-every-disk), so no moment waits for the check's verdict, and a check gives nothing up by itself.

## Tests

`Check.ItWaitsForObjectsThatAreAway`, `Check.AWriteOverSuchASectorCostsNoMoment`, `Origin.ACheckThatHasLostItsMapGoesByAllOfTheDisk`.
