# A restored device makes history suspect

**Found by** a model tester of the host.

## How it shows

A point is restored onto the volume's own block device, which is then protected with an empty state directory. Every point since the last comparison is listed as suspect,
and restores with a warning that a primary was changed behind its splitter's back. None was, and the points are right.

It showed in 3 of 3 runs. It does not show with a file.

## Cause

It is a cost of [comparing before a copy](recopy-hides-an-outside-write.md). `should_equal_history` (`host/splitter/lineage.cc`) rules out a restore only by a file's time or mark, and a device has neither.
The comparison then takes the restore's differences for an outside write.

The same went for a fill's handover on that device, and for a new device of the same size without a serial.

## Options

| Option | |
| --- | --- |
| Never compare a device before its copy | It would hide a real outside write again |
| Have `restore` tell the log | It is a new kind of record, and `--from-store` has no cluster |
| Take any difference in the newest writes for a restore | The log has one checksum for a whole write, which may be a megabyte of a first copy. An outside write inside it would go unmarked |
| **Take a difference in the first page of the newest write for a later change** | Built. A running splitter keeps reading that page, so it changed after the splitter had gone, which is all that a file's time says. It needs no privilege, and holds across a reboot |
| **Have `restore` and a fill [mark a device](new-filled-device-is-called-stale.md)** | Built. It covers a fill whose clients wrote elsewhere, and a newest write that changed nothing |

## Cost, and what is left

Such a start reads one page from history, and waits up to 3 s for it. A device that has no mark, and whose newest page is the same, is still compared, and its points are called suspect if it differs: it looks just like one with an outside write.

## The fix

By [one rule for every disk](../which-disk.md), a disk without its state directory is compared before it is served. A difference is a refusal, which `--from` answers with no doubt cast on any point. `--supersede` proves nothing, and so [does mark them](recopy-hides-an-outside-write.md#one-rule-for-full-copies).

## Tests

`Lineage.ADeviceThatWasRestoredOntoIsTakenOnItsClaimAndMakesNoPointSuspect`.
