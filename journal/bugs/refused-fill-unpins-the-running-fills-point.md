# A refused fill unpinned the running fill's point

Found by a model tester.

## How it showed

A second fill was refused, as its device was too small. The first had lost its pin, and its source could be deleted.

## Cause

A node dropped a volume's earlier pins when it made a new one, before the disk was judged.

## Fix

Earlier pins go only once the new disk is served. A refusal drops only its own.

## Test and cost

`HalfFilled.ARefusedFillLeavesThePinOfTheOneThatIsUnderWay`.
