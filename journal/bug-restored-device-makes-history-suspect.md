# A restored device makes history suspect

**Found by** a model tester of the host. **State:** open.

## How it shows

A point is restored onto the volume's own block device, which is then protected with an empty state directory. Every point since the last comparison is listed as suspect,
and restores with a warning that a primary was changed behind its splitter's back. None was, and the points are right.

It showed in 3 of 3 runs. It does not show with a file.

## Cause

It is a cost of [comparing before a copy](bug-recopy-hides-an-outside-write.md). `should_equal_history` (`host/splitter/lineage.cc`) rules out a restore only by a file's time or mark, and a device has neither.
The comparison then takes the restore's differences for an outside write.

By reading, the same goes for a fill's handover on that device, and for a new device of the same size without a serial. No fix has been tried.

## Test

[The case](../tests/known_issues/truth/restored-device-makes-history-suspect.py) is expected to fail.
