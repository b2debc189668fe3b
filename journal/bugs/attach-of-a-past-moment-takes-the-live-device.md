# `varve attach` of a past moment takes the live device

**Found by** a model of the first check of 0.2.0. **State:** fixed.

## How it showed

With `g/v` attached, `varve attach g/v --connect` on the socket of `varve serve` printed the live device. It then offered the kernel the past moment's socket every
second, which the kernel takes when the splitter next restarts: a mounted file system would have gone back in time.

## Cause

A device was known by its volume's name alone, and nothing in the handshake told a moment from the live volume.

## Options

| Option | |
| --- | --- |
| Put the socket's path in the label | Changes `/dev/varve/GROUP/VOLUME`, which fstab uses, and a path may be served by something else later |
| Refuse served moments | A moment as a block device is the way to LVM and LUKS |
| **The server says what it serves, in NBD's export description, and the label follows from that** | A live volume has no description, so its label is as before, with a splitter of 0.2.0 too |

The description has the moment's time, and the file that holds its changes. That covers the same mistake elsewhere: a `serve --writable` that is started again has
lost its scratch layer, and so acknowledged writes. Its path is new, so the old device does not go on with it. A fill's path stays, so its device does.

The label is compared at every offer. At its start `attach` now asks the server first. If that is down while the volume has a device, it waits, since it cannot know which device is meant.

## Tests

`tests/system/test_attach.py`, on a stand-in for `/sys/block`; `test_a_past_moment_never_passes_for_the_live_disk` on a guest's real devices.

## Cost

A served moment's device is `/dev/varve-past/GROUP/VOLUME@ID`. `attach` that restarts while its splitter is down prints its device only once that is back.
