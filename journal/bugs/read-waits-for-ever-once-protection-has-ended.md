# A read of a `--from` disk waits for ever once protection has ended

**Found by** a model tester, from [a lead](../leads.md#by-reading). **State:** fixed.

## How it showed

A group was deleted, or its volume retired, before the check of a `--from` disk had ended. Then the nodes were shut down. Writes passed through, but a read of an unchecked range never returned.
The group had `--on-overload gap`, `varve bypass` exited with 0, and a restart of the splitter did not help. That breaks "an application keeps its disk when an administrator ends its protection",
and the rule that the rest of a deleted group's disk is read unchecked.

## Cause

`holds_up_read()` in `host/splitter/origin_work.cc` frees a read only if the volume is alone, and one that passes through does not count as alone. Neither a bypass nor `--max-stall` applies to it.
`check_before_read()` gives the check up only if a node answers that very read with a final error, and keeps that only in memory. `OriginDisk::read_origin()` outwaits a silent cluster.

## The fix

A splitter that hears that its group is deleted gives the check up, and notes that, since the point is gone for good.

A retired volume's point is still pinned, so its reads are still checked, and wait for the cluster. [The consent](../checked-reads.md#without-the-cluster-or-the-map) that frees a read in a bypass frees these too, and the splitter's log names it.

## Tests

`WrongDisk.ADeletedGroupsDiskIsReadWithoutTheCluster`, `WrongDisk.ARetiredVolumesReadWaitsForTheClusterOrAConsent`, and [the case](../../tests/known_issues/fixed/read-waits-for-ever-once-protection-has-ended.py).

## A second model's check

It rejected calling this fixed, so it is fixed in part. [The known issues](../../docs/known-issues.md) have what is left.
