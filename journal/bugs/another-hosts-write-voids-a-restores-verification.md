# Another host's write voids what a restore has verified

**Found by** a model tester. **State:** fixed.

## How it showed

One of a group's two splitters was killed. Its volume was restored from `latest`, and the untouched image was protected with `--from g/v@latest`. The other volume took one write in between. From the application's first read of an unchecked range, the group's moments were unproven. The new splitter was killed before its check ended, and `latest` lacked its saved write. Without the other volume's write, `latest` had it.

first-write.md says that such moments are exact for "an image as `restore` left it". 0.4.0 gives the write, with a warning.

## Cause

cli/restore.cc marks the image with the group's position. `check_from` in host/splitter/origin_start.cc sets `is_verified` only if the point has that very position, though this volume has not changed between the two.

## The fix

Moments no longer depend on the mark, since [reads are checked](../checked-reads.md). Such an image's first reads wait for the store, unless `--from` has the position that `restore` printed.

We did not let the mark stand for every position at which the volume is the same. It names no group, so the image of a deleted group of that name would pass for an idle volume's.

## Test

`tests/known_issues/fixed/another-hosts-write-voids-a-restores-verification.py`.
