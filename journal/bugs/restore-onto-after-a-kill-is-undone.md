# A restore onto a killed splitter's primary was undone

Found by a model tester of the clients.

## How it showed

The splitter was killed to stop bad writes, and a bookmark from 5 s before was restored onto both primaries. The next start kept the one whose writes had been flushed, and rolled all 1,600 bad pages forward onto the other. The group was torn, and `protected`.

## Cause

A primary that lacks only unflushed writes looks like a power cut's work. A file's time counts only from a minute after a crash.

## Options

| Option | |
| --- | --- |
| Within one boot, take any unflushed page that has gone back for an outside change | The tester's proposal. The kernel can drop a write, and a disk can lose its cache, within one boot. Those saved writes would no longer be put back |
| Let one volume's proof cast doubt on its neighbours | Only one of them may have been restored |
| **Look for the restore itself** | Built. A file has [its mark](touched-stale-disk-becomes-latest.md), with another time than at the checkpoint. A device has had as many sectors written or discarded as it has, and then its unflushed pages must be there |

## What is left, and the tests

A device's count and the look at unflushed pages last for one boot. So a device that is restored after a reboot, to a point in the last 10 s before the crash that no flush followed, is still rolled forward: it holds just what the power cut may have left.
The count alone was [too eager](busy-device-that-fails-a-sync-loses-saved-writes.md) for a busy device and [blind](restore-onto-a-thin-device-is-undone.md) for a thin one, so a device now has a mark too.

The tests of `RestoredOnto` show it, and that a restored file is still rolled forward after a power cut.

## In 0.4.0

[A start never writes a primary](../never-roll-forward.md), and no power cut takes an acknowledged write. So a restore to any earlier point lacks one, which opens a gap, with or without a mark or a reboot. The tests are `Divergence.AnOlderImageThatIsPutOnThePrimaryAfterACrashIsKept` and `test_an_image_that_is_put_on_a_device_after_a_kill_is_kept`.
