# A standby overwrites a retired volume's image

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

A volume was retired and its name used again between two steps. The old image became the new volume's.

## Cause

A step matched disks to volumes by name.

## Fix

It matches them by id. The new volume is copied under a hidden name, and the step renames the old image first. A step that is done again skips a retirement whose result exists, or it would retire the new image.

## Cost

Room for both images.

## Test

`StandbySafety.KeepsARetiredImageWhoseNameIsUsedAgainThroughAKill`.
