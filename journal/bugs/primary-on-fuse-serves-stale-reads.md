# A primary on FUSE served stale reads

Found by a model tester.

## How it showed

On nbdfuse and mergerfs, up to 135 of 2,048 acknowledged blocks read back old.

## Cause

A file was read through the page cache, and written around it. That is sound only if the file system drops cached pages when a direct write ends.

## Fix

Writes go around the cache only on ext4, XFS and btrfs. On any other file system they go through it, as reads do. A list of the file systems that are known to be bad would have failed at the next one.

## Test and cost

`test_a_primary_on_fuse_gives_every_acknowledged_write`. The race did not show with 0.4.0 on the loaded machine where this was fixed, so the test also asserts that no direct write is made. On other file systems a volume makes one batch of writes at a time.
