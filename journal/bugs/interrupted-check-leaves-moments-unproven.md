# An interrupted check leaves sound moments unproven

**Found by** a model, by reading its own [fix](store-without-its-disk-fails-a-sound-check.md). **State:** open.

## How it showed

Moments during a disk's check stay unproven if a working store lacks part of the point for 2 minutes, or the splitter stops while its map cannot be saved.

## Cause

The check gives that part up, and copies it from the disk, after which it cannot be compared.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
