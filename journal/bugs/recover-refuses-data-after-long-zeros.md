# `recover` refuses a disk whose data follows long zeros

**Found by** a model, by reading its own [fix](recover-refuses-sound-disks.md). **State:** open.

## How it showed

`recover` refuses a disk whose data follows 256 MiB of written zeros. Its test fails on an image that was only touched, unless a standby runs.

## Cause

It tells an empty disk from a used one by its first 256 MiB.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
