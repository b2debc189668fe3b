# A thaw outlived its crashed splitter

**Found by** a model, in reading the freezer. **State:** fixed.

## How it showed

A splitter was killed while a slow `thaw` ran. The next one thawed again, and left the first command running. That could end a later freeze before its bookmark was made, and nothing would tell.

## Cause

The marker [named only the freeze command](freeze-outlives-its-crashed-splitter.md), so as to keep a sync out of the frozen time.

## Fix

The marker names the thaw too, but is saved while that runs. Saving it first would keep the application frozen for as long as the state directory's disk stalls.

## Test and cost

`test_a_thaw_that_outlives_its_splitter_cannot_end_the_next_freeze`. A thaw saves the marker once more. One whose splitter dies during that save is still not named.

[Naming the commands before the freeze](../hooks.md) closed that, and removed the second save.
