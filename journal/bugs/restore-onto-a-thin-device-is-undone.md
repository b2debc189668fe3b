# A restore onto a device that cannot zero was undone

Found by a model tester of the clients, in what the fix of [a restore after a kill](restore-onto-after-a-kill-is-undone.md) left.

## How it showed

The splitter was killed after bad, unflushed writes, and a bookmark was restored onto its device. The next start rolled all 200 bad pages forward again, in 2 of 2 runs.

## Cause

We had assumed that a restore writes or discards every sector. On a device that cannot zero, it reads the holes and writes only where there is data, so the count stayed under the size.

## Options

| Option | |
| --- | --- |
| Write every sector | It would fill a thin device, and some devices have no count |
| Lower the threshold | The splitter's [own writes](busy-device-that-fails-a-sync-loses-saved-writes.md) would reach it |
| **Look for [the mark](new-filled-device-is-called-stale.md) that a restore leaves on the device's node** | Built. It counts if it is later than the note, and is not the one that the last splitter found. So a clock that was set back does not revive an old one |

The note has one more field. Without root there is no mark, and only the count is left.

## Test

`RestoredOnto.AMarkedDeviceIsKeptThoughFewOfItsSectorsWereWritten`.

## In 0.4.0

[A start never writes a primary](../never-roll-forward.md), so neither a mark nor the number of sectors that a restore has written matters. The tests are `Divergence.AnOlderImageThatIsPutOnThePrimaryAfterACrashIsKept` and `test_an_image_that_is_put_on_a_device_after_a_kill_is_kept`. The first has an image that differs in one page, and leaves no trace.
