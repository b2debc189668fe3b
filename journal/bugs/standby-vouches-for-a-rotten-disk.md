# A standby vouches for a rotten disk

**Found by** a model tester, among the manual's limits. **State:** fixed.

## How it showed

A standby's device rots between two passes, which are days apart. `--release` names its moment, and the splitter serves it before its check has come that far, so the application reads the rot.

## Cause

Rot leaves no trace, a pass takes days, and a failover reads nothing first, so that it needs no store.

## What was tried

`recover --test` now reads the standby's disks, and a step reads what it replaces on a device. Neither helps with rot that comes later: only the splitter can check a range before its first read.

It first did so only for a disk that no standby vouches for, and [that case](standby-only-warns-of-an-uncounted-device.md) shows the wrong bytes refused. Doing it for every standby's disk is one line, and was not taken at first: each first read would then wait for the store, as during a fill, which is what a standby is there to spare. A fix that keeps both needs checksums that the standby keeps beside its disks, and the splitter reads.

## What any fix must give up

| | A sound disk | A rotten one |
| --- | --- | --- |
| 1 | The standby reads a range back, and finds it right | The same |
| 2 | Nothing happens | A bit of it flips, which changes no time and no count |
| 3 | The site fails over, and the store is slow | The same |
| 4 | The application reads the range | The same |

At step 4 the two differ only in those bytes, so the splitter must compare them with something that was made before step 2. The store has that, and a failover is meant not to wait for it. The only other place is a checksum of every block beside the disk.
That is a new stored file, which each step of a standby must keep atomic with its disk. It would move the window and not close it: once the check has ended, a flipped bit of any primary is served, as from any disk without checksums.
So this is that same exposure, begun earlier. It is a choice, and no impossibility. No second model has checked this argument.

## The fix

[No disk is exempt any more](../checked-reads.md#one-rule-for-every-disk). A failover then [takes 33 s](../checked-reads.md#what-it-costs-1), where it took 20. Checksums beside the disks could win that back, and are not built.

## Tests

`tests/known_issues/fixed/standby-vouches-for-a-rotten-disk.py`, and `Origin.AWrongByteCostsNoMomentWhetherOrNotItIsOverwritten`.
