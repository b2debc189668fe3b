# An interrupted move waits for another `adopt`

**Found by** a model, by reading its own [fix](interrupted-move-leaves-new-points-spoiled.md). **State:** open.

## How it showed

If a move to a mirror is interrupted, new points stay spoiled until `adopt` is run again.

## Cause

No node ends a move by itself.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
