# Another host's write voids what a restore has verified

**Found by** a model tester. **State:** open.

## How it showed

One of a group's two splitters was killed. Its volume was restored from `latest`, and the untouched image was protected with `--from g/v@latest`. The other volume took one write in between. From the application's first read of an unchecked range, the group's moments were unproven. The new splitter was killed before its check ended, and `latest` lacked its saved write. Without the other volume's write, `latest` had it.

first-write.md says that such moments are exact for "an image as `restore` left it". 0.4.0 gives the write, with a warning.

## Cause

cli/restore.cc marks the image with the group's position. `check_from` in host/splitter/origin_start.cc sets `is_verified` only if the point has that very position, though this volume has not changed between the two.

## How to avoid it

Give `--from` the position that `restore` printed.

## What was tried

No fix has been tried.

## Test

`tests/known_issues/hangs/another-hosts-write-voids-a-restores-verification.py` is expected to fail.
