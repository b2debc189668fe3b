# A clone served a used disk that was busy at first

Found by a model tester.

## How it showed

A device was mounted at a clone's first start. The same command later served it with its foreign bytes.

## Cause

Only volumes whose disks had opened were listed, so this one passed for one that was added later.

## Fix

The first attachment names every volume of the command line. The log awaits each, and such a volume is filled or refused, even if the options are taken off. See [the design](../change-of-origin.md).

## Test and cost

`OriginChange.AVolumeThatWasNamedServesItsPointOrNothing`. The clone has no point until that volume has started, or is taken off the command line.
