# A restore under a fast clock lets the device pass when it is stale

**Found by** a model tester of the fixes. **State:** open.

It came with the fix of [a filled device that was called stale](bug-new-filled-device-is-called-stale.md).

## How it shows

`restore --onto` writes a device while the host's clock is an hour fast. The clock is mended, and the device is protected, written and left behind. Within that hour and boot it is protected with an empty state directory. It is accepted, and `latest` lacks 200 flushed pages. Before that fix it was refused.

## Cause

`src/host/splitter/lineage.cc` believes a restore's mark that lies in the future. No splitter removes the mark (`src/base/io/device_mark.cc`), though it writes the device. By the code, `lacks_last_writes` is skipped too, which was not run.

## Options

- Have a splitter remove the mark before its first write.
- Disbelieve a mark from the future. That alone fails once its time has come.

Nothing has been tried yet.

## Test

[The case](../tests/known_issues/wrong/restore-under-a-fast-clock-lets-a-stale-device-pass.py) is expected to fail, and passes with `CONTROL=1`.
