# A failed `--take-back` forgets every group's moment

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

With the store down, or a mistyped `--at`, the command failed and `--release` then had no moment.

## Cause

Taking back began by removing the note and the release.

## Fix

It is now a consent that one step carries, in memory. The release ends and the note is replaced only as that step commits.

## Cost

None.

## Test

`StandbySafety.KeepsItsMomentAndItsReleaseIfTakingBackFails`.
