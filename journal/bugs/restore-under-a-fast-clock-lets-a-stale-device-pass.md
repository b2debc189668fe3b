# A restore under a fast clock let the device pass when it was stale

Found by a model tester of the fixes. It came with the fix of [a filled device that was called stale](new-filled-device-is-called-stale.md), and was never released. **State:** fixed.

## How it showed

`restore --onto` wrote a device while the host's clock was an hour fast. The clock was mended, and the device was protected, written and left behind. Within that hour and boot it was protected with an empty state directory. It was accepted, and `latest` lacked 200 flushed pages.

## Cause

Only its time ended a restore's mark on a device: the mark counted while that was later than the volume's last write.

## Options

| Option | |
| --- | --- |
| Disbelieve a mark from the future | It fails once that time has come, and refuses a device that really was just restored |
| Remove the mark before the splitter's first write | A device that is protected and never written would keep it. And a splitter that starts alone writes before the log has accepted its disk |
| **Remove it once the splitter has attached** | Built. By then the note and the log have all that the mark could tell |

## Cost, and what is left

One system call for a marked device. Only root sees or removes the mark, so it stays if root restores, another user's splitter protects the device, and root's then finds it again within the clock's error.

## The fix

There are no marks any more: see [one rule for every disk](../which-disk.md). No clock has a say.

## Tests

`Lineage.AStaleDiskIsRefusedWhateverHasBecomeOfItOrItsSuccessor`, which covers devices, and `Lineage.ADeviceThatWasRestoredOntoIsTakenOnItsClaimAndMakesNoPointSuspect`.
