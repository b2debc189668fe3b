# A repeated restore passes a changed image, with a warning

**Found by** a model, by reading its own [fix](repeated-restore-calls-a-changed-image-verified.md). **State:** fixed.

## How it showed

A restore of two groups finishes the first, and fails on the second. The first's image is then written to. Run again, the command warns of that, but counts it as restored, and exits with 0.

## Cause

The manual allows using a finished image, so the change is no failure.

## Fix

That group fails, and its image is left as it is. The others are restored, and the printed `protect --from` no longer claims that the image holds the point.

## Cost

Once a finished group is in use, a repeated command exits with 1 unless it leaves that group out.

## Test

`tests/known_issues/fixed/repeated-restore-passes-a-changed-image.py`.
