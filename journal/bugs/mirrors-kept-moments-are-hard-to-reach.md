# A mirror's kept moments are hard to reach

**Found by** a model, by reading its own [fix](mirror-follows-a-shortened-retention.md). **State:** open.

## How it showed

The expired moments that a mirror keeps are not listed, or found by position, and a move or an adoption ends them.

## Cause

They are in catalogues that the mirror keeps aside, which only some readers consult.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
