# The console cannot restore a bookmark from before a step of the clocks

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

The console said that a bookmark could be restored. Its download then failed, and its three commands exited with 5: "the nodes' clocks stepped. Name a bookmark".

## Cause

The picker turns every point into its time, so that `latest` and `-15m` stay one moment. After a step, the times of a stretch name nothing, while its bookmarks still do.

## Options

The nodes could let a time pass if it equals a bookmark's. But a bookmark can be made for a typed time such as noon, and noon would then give other writes than those of noon.

## Fix

The picker keeps a bookmark's name, in its link, its download and its commands.

## Test

`test_a_bookmark_from_before_a_step_of_the_clocks_is_offered_by_its_name`, in a browser.

## Cost

None.
