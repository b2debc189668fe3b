# A moved fill misses a gap over its point

**Found by** a model, by reading its own [fix](move-during-a-check-voids-history.md). **State:** open.

## How it showed

After `volume move`, `wait --filled` misses a gap that is found over the fill's point.

## Cause

It does not find the fill's pin after the move.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
