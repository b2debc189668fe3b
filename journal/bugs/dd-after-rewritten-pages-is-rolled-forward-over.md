# An image that dd put back is rolled forward over, if scattered pages had been rewritten

**Found by** a model tester of the hosts. **State:** fixed in 0.4.0. The fix of [a device that was put back with dd](device-put-back-with-dd-is-rolled-forward-over.md) leaves it.

## How it shows

An application writes every third page of an 8 MiB device three times, unflushed. The splitter is killed, and `dd` writes an earlier image over the whole device. The next start rolls the writes forward over it. 683 pages differ from the image, and no gap opens. If each page is written once, the image is kept.

The rewrites since the last sync must exceed the distinct pages by half the device's size, so it takes a small, busy device.

## Cause

`OwnCount` adds each rewrite of a page to what its stretch may have in the cache, up to the stretch's length. Here that makes the whole size, so `Proof` wants the kernel's count to grow by 1.5 sizes. It grows by 1.33: a third from the splitter, and one from `dd`.

## Options

A lower bound finds more restores. But one that is too low takes the splitter's own writes for a restore, which [loses saved writes](busy-device-that-fails-a-sync-loses-saved-writes.md). That is worse: here the image still exists, and can be written again.

| Option | |
| --- | --- |
| Count each page once, with a mask of 64 bits in each stretch | Tried, for small devices. The case passes, as do the 11 tests of `OwnCountTest` and `RestoredOnto`. But it is no bound: a page can be on its way to the disk, uncounted, and dirty again. With the look's lag of a quarter, scattered rewrites of 3/8 of a device could then reach its size alone. Today that takes 5/8. These two figures are reasoned, not measured |
| Count each page at most twice | Not built, and the best next step. The case would need 1.17 sizes, and has 1.33. It relies on the kernel writing back no more than the 4 KiB that changed, which we have not checked for larger pages or blocks |
| Sync once the bound passes half the size | Not built. A small, busy device would be synced many times a second, and a kill can come first |

So this case can be told from the splitter's own writes, but we have not shown a rule for it to be safe. Some cases cannot be told by the count: it is one sum, which does not say who wrote, and a splitter that rewrote a whole device can leave the same sum as `dd`.

## Test

Its case was expected to fail.

## In 0.4.0

[A start never writes a primary](../never-roll-forward.md), so the image stays whatever the kernel has counted. It lacks the newest acknowledged write, whose page the tally has, so a gap opens at the start. The tests are `Divergence.AnOlderImageThatIsPutOnThePrimaryAfterACrashIsKept` and `test_an_image_that_is_put_on_a_device_after_a_kill_is_kept`.
