# `--onto` does not follow a volume's name to a new volume

**Found by** a model, by reading its own [fix](standby-overwrites-a-retired-volumes-image.md). **State:** open.

## How it showed

If a volume's name is used again, a standby keeps the new one in a file, despite `--onto`, and warns only at its next start.

## Cause

The device still holds the retired volume, which the standby keeps.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
