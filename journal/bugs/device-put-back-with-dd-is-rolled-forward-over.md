# A device that was put back with dd was rolled forward over

Found by a model tester of the fixes. It came with the fix of [a busy device that fails a sync](busy-device-that-fails-a-sync-loses-saved-writes.md), and was never released. **State:** fixed in 0.4.0.

## How it showed

An application discarded a third of its device, unflushed, and the splitter was killed. In the same boot, a bookmark was restored to an image, and `dd` wrote that over the whole device. The next start rolled the discard forward, over 2,560 restored and synced pages. The group was `protected`, with no gap.

## Cause

`dd` leaves no mark, so only the kernel's count of written sectors shows it. The start ignored that count once the splitter's own edits since the checkpoint had reached a quarter of the size.

## Options

| Option | |
| --- | --- |
| Demand the size plus the sum of the edits | It passes the case. But the cache merges writes, so a hot megabyte would hide `dd` again. And a zeroing can count twice |
| Sync a device whenever a quarter of it has been edited | A small, busy device would be synced ten times a second, and a kill can come first |
| Note a failed sync, and otherwise trust the count | A disk can lose its cache without a word |
| Take the unflushed ranges from the log | They include trims, which have been counted already |
| **Note the count itself in each look, and the most that the splitter can still add** | Built, as `OwnCount` |

What is still to come is the lesser of two bounds: all edits less what has been counted, and the unsynced writes, capped in each of 1,024 stretches by its length. The look is also amended before each further quarter of the size is edited.
A device passes for restored if its count has grown since the look by its size, and by half its size more than was to come. As before, that matters only if it also lacks unflushed pages.

Of the options, only the last was built. The others were ruled out by reasoning.

## Cost, and what is left

The look has one more field. A device's splitter keeps 16 KiB more, and awaits one unsynced write to its state directory for each quarter of the device that it edits.

Both bounds are too high if over half a device was written, written again in the cache, and written back by the kernel, all since the last sync. `dd` is then missed, like any [restore without a mark](restore-onto-a-thin-device-is-undone.md) that the count does not show.
So it is [after rewrites of scattered pages](dd-after-rewritten-pages-is-rolled-forward-over.md), which is open.

## Tests

`RestoredOnto.AnUnmarkedDeviceIsKeptThoughItsSplitterHadEditedMuchOfIt`, and those of `OwnCountTest`.

## In 0.4.0

[A start never writes a primary](../never-roll-forward.md), so nothing needs to tell the splitter's own count from another's, and `OwnCount` is gone. The tests are `Divergence.AnOlderImageThatIsPutOnThePrimaryAfterACrashIsKept` and `test_an_image_that_is_put_on_a_device_after_a_kill_is_kept`.
