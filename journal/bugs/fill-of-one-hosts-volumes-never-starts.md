# The fill of one host's volumes never started

Found by a model tester.

## How it showed

Two hosts each filled their volume from one position. One waited for a first copy that had ended long ago.

## Cause

The position was resolved for that volume alone, to a time inside the other's first copy. The pin was judged for the whole group, and was refused each time.

## Fix

An origin's pin is judged as its point is: other volumes' first copies do not matter.

## Test and cost

`OriginChange.EachHostFillsItsVolumeFromAPositionInsideTheOthersFirstCopy`.
