# A move refuses a mirror from before an adoption

**Found by** a model, by reading its own [fix](../joining-a-mirror.md). **State:** open.

## How it showed

A cluster cannot move to a mirror that has not followed since an adoption, if a checkpoint came since.

## Cause

Such a mirror's history cannot be joined to the cluster's.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
