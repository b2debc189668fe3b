# A standby overwrites writes that it cannot see

**Found by** a model, by reading its own [fix](standby-overwrites-a-shared-disk.md). **State:** open.

## How it showed

A standby overwrites another machine's write that comes in the midst of a step, or once its own moment has expired. After a kill in a first copy, it misses a user that wrote only zeros.

## Cause

A step compares what it replaces once, and needs the held moment for that. Zeros are what an unfinished copy leaves too.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
