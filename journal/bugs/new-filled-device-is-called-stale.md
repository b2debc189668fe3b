# A new device that was restored or filled was refused as stale

Found by a model tester of the hosts. It came with the fix of [a touched stale disk](touched-stale-disk-becomes-latest.md), and was never released.

## How it showed

A volume had once been protected anew, and its application rewrote hot pages. Its disk died, and a recent bookmark was restored onto a new device, or `latest` was filled onto one while the application ran. `protect` called that device stale, in 5 of 5 runs.
The advice, to restore `latest`, would have destroyed the flushed writes of the fill's clients.

## Cause

Any disk was refused that held the last writes of an earlier disk, and lacked most of a sample of later writes. We had assumed that a restored point lacks both. That holds only for points from before the change of disks. Every later one has those last writes while
their blocks are cold, and the sample follows the newest version of hot pages, which only `latest` has. A device has no room for the mark that exempted a restored file.

## Options

| Option | |
| --- | --- |
| Refuse only a disk that has, at the sampled places, what history had when the old disk was left | A start would need the store. A point from before the sampled writes would still be refused |
| Keep the rule for files alone | It would still refuse a restored file that was then copied to its host, checked or mounted |
| Keep the successor's first writes too, and accept a disk that has one | It changes the stored state, and hot pages overwrite those as well |
| **Let content alone refuse nothing** | Built. Only a disk with an earlier primary's identity is compared with the sample |

[A copy of a stale disk](copied-stale-disk-becomes-latest.md) is accepted again.

## An earlier primary that is restored onto

A device with an earlier primary's identity was still refused if it was given a point that lacks most of the sample. Content cannot settle that: the point at which it was left is the stale disk, byte for byte. The restore has to leave word.

| Where | |
| --- | --- |
| In the log | It is a new kind of record, and `--from-store` has no cluster |
| In a file on the host | `restore` knows no state directory, and would need a folder of its own |
| With the device's count of writes | A `fsck` or a fill's client would end it |
| **In an attribute of the device's node, with the time** | Built. It names the boot and the attachment, so a loop device that gets another file loses it. It counts only if it is later than the volume's last write |

## Cost, and what is left

Only root can set or see that attribute, and it ends with a reboot. Without it such a device is refused as before, and `--supersede` gets past that.

## The fix

The marks have given way to [one rule for every disk](../which-disk.md). A restore or a fill prints the option that its result needs, which works for any user, on any machine, and after a reboot.

## Tests

`Lineage.ADeviceThatWasRestoredOntoIsTakenOnItsClaimAndMakesNoPointSuspect` and `test_a_fill_prints_a_command_that_protects_its_writes_and_no_later_stale_disk`.
