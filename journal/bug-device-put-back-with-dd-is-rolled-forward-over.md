# A device that is put back with dd is rolled forward over

**Found by** a model tester of the fixes. **State:** open.

It came with the fix of [a busy device that fails a sync](bug-busy-device-that-fails-a-sync-loses-saved-writes.md).

## How it shows

An application discards a third of its device, unflushed, and the splitter is killed. In the same boot, a bookmark is restored to an image, and `dd` writes that over the whole device. The next start rolls the discard forward: 2,560 restored and synced pages are overwritten. The group is `protected`, with no gap. Before that fix the device was kept.

## Cause

`src/host/splitter/proof.cc` ignores the kernel's count of written sectors once the splitter's own edits reach a quarter of the volume. Here it has grown by those edits and by the whole size. `dd` leaves no mark.

## Options

- Compare the count with its earlier value plus the edits plus the size. That should keep both cases.

Nothing has been tried yet.

## Test

[The case](../tests/known_issues/loss/device-put-back-with-dd-is-rolled-forward-over.py) is expected to fail, and passes with `CONTROL=1`.
