# A `gap` group, or a bypass, frees no read of a disk that is being checked

**Found by** a model tester, in the change that [compares a range before it is read](../checked-reads.md). **State:** fixed.

## How it showed

The nodes died during the check of a `--from` disk. Writes went on alone and `varve bypass` exited with 0, but a read of an unchecked range waited until the cluster was back.

## Cause

The read asked the cluster for the point's bytes for ever, and never looked at whether it still had to.

## The fix

A read waits only while its range is unchecked, and its volume is neither alone nor failed. That also mends [a read that outlived the check](read-waits-on-after-its-disk-is-checked.md).

Freeing the read was not enough:

- An application that waits for a read may send no write, and only a write's stall made a `gap` group go alone. So a waiting read now probes the log.
- That unchecked bytes were read was known only in memory. After a restart, moments past the gap would have been exact, and stayed so when the check failed. So the read first marks the note as ahead, and a start takes that mark for such a read.
- A volume may read between its vouch and its return to the log. It then attaches again, so the log has saved that before the mark can go.

It costs this: a wrong disk's bytes can reach an application that runs alone. After a restart inside a gap, moments are unproven until the check ends, even if nothing was read.

## Since then

That cost was [a bug of its own](wrong-disk-is-served.md). The read now waits again, and the splitter's log names [the consent that frees it](../checked-reads.md#without-the-cluster-or-the-map). The probe of the log went with that.

## Tests

`WrongDisk.WhatAConsentFreesWithoutTheClusterIsInAGap`, and `tests/known_issues/fixed/bypass-frees-no-read-of-a-checked-disk.py`.
