# `diff` left ranges out

Found by the first group of model testers.

## How it showed

Once the moments between two bookmarks were thinned, a volume that was retired between them was no longer listed. And `diff` exited with 0 when its list could not be written.

## Cause

Thinned history is compared by the layers of a later checkpoint, which does not have the retired volume. A failed flush of the list was ignored, and left nothing for the last flush to fail on.

## Options

| Option | |
| --- | --- |
| Keep retirements in the layers | Existing buckets lack them |
| **Take a volume that only the older moment has as changed everywhere** | Both moments know their volumes, whatever history says |

Every command's result now also checks the error mark of standard output.

## Test and cost

`Diff.ListsARetiredVolumeAfterThinning` and `test_diff_fails_if_its_list_cannot_be_written`. It cost nothing.
