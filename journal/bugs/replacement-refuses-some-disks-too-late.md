# A replacement refuses some disks too late

**Found by** a model, by reading its own [fix](refused-replacement-leaves-no-splitter.md). **State:** open.

## How it showed

A replacement refuses a wrong `--from` disk, or one that goes stale meanwhile, only after the old splitter has gone.

## Cause

Only a plain change of disk is compared before the handover, and only once.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
