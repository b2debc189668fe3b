# A standby only warns of a device that counts nothing

**Found by** a model, by reading its own [fix](standby-vouches-for-a-device-that-counts-nothing.md). **State:** fixed.

## How it showed

`standby --release` hands over a device whose writes the kernel does not count with only a warning, though it may have been overwritten.

## Cause

A release needs no store, so it cannot compare. The splitter's check then does.

## Fix

A release still only warns, but such a device does not count as verified. So the splitter now [compares each range before it is first read](wrong-disk-is-served.md), and stops serving a disk that differs.

## Cost

Until its check has ended, reads of that device wait for the store.

## Test

`tests/known_issues/fixed/standby-only-warns-of-an-uncounted-device.py`.
