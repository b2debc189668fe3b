# A standby only warns of a device that counts nothing

**Found by** a model, by reading its own [fix](standby-vouches-for-a-device-that-counts-nothing.md). **State:** open.

## How it showed

`standby --release` hands over a device whose writes the kernel does not count with only a warning, though it may have been overwritten.

## Cause

A release needs no store, so it cannot compare. The splitter's check then does.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
