# A standby overwrites writes that it cannot see

**Found by** a model, by reading its own [fix](standby-overwrites-a-shared-disk.md). **State:** fixed but for a limit.

## How it showed

A standby overwrote another machine's write to a shared device, if that came in the midst of a step or of a first copy, while either was interrupted, or once the standby's moment had expired. In an unfinished first copy it misses a user that wrote only zeros.

## Cause

A step compared what it replaces once, perhaps hours before its write, and needed the held moment for that. Zeros are what an unfinished copy leaves too.

## What was tried

The expired moment is fixed. A step that cannot check a device against its moment now saves what it overwrites there. So does one whose changes cannot be listed, which had skipped the check too. Refusing instead would stop every standby on devices that was away for longer than `--keep-all`. It costs room for those bytes, and a saved file that is mostly of no use.

For the rest, the rule is now that **each write to a device follows a reading of what it replaces.**

| The write is part of | What must be there | Otherwise |
| --- | --- | --- |
| A step | What was there when the step checked or saved it. Each batch of the redo has a checksum of that | It stops, and leaves the group alone |
| A step that is done again after a crash | The same | A batch that the crash has torn looks alike, and such a step must end with no operator. So it saves the pages that differ, and goes on |
| A first copy | Zeros, or bytes of the moments that were copied | It stops |

A first copy that had stopped cleanly went on unchecked if the device's count of writes was the same. That count has only this machine's writes, so it is now checked like any other. If its moments have expired, what differs is saved.

| Option | Why not |
| --- | --- |
| A checksum for each sector, which would tell a torn batch from a foreign write | 1.6% of what is replaced, also of a discarded terabyte, and a disk may tear a sector |
| Keep the checksums only in memory | A step that is done again would save all that it has yet to write |
| Save and go on, also without a crash | It would overwrite a disk that is in use at that very moment |

The first form failed 6 of the simulator's first 131 seeds. A step had zeroed what a volume grew by, and then written there, so its own zeros passed for another's write. It now zeroes only what it does not write.

It costs two more readings of what a step replaces on a device, and one in a first copy. Files are not read. We did not measure that.

## Why no design could mend the rest

**A write between the last reading and the standby's own.** Take two histories. In one, another machine writes a sector after the standby has read it, and before the standby's write lands. In the other it writes nothing. Every answer that the standby gets, before and after, is the same, and so is the device in the end.
Only the device could order the two, by a reservation or a compare-and-write. Linux gives programs no compare-and-write for a block device, and loop devices, most logical volumes and virtual disks have no reservations. Where there are some, they need all the machines that share the device to agree on them.

**Zeros over zeros.** A first copy begins on a device that is all zeros. Another machine that writes zeros where the copy has not been changes no byte, and no count that this machine can read. That is the same as no write.
Zeros over a part that the copy has written are fetched again when it goes on. Only a durable record of each batch could tell those from a part that it had not reached, and a crash between a write and its record leaves the same doubt. Either way, what is overwritten is zeros.

## Test

The tests of `StandbySafety` that name another machine, for what is fixed. `KnownIssue.StandbyOverwritesUnseenWrites` shows the zeros.

## Checked by a model reader

**It holds in part.** Zeros over zeros leave no trace. Nor does a write just before the standby's own, on a device that cannot be reserved. Both are now a limit.

Two steps fail.

- **A persistent reservation needs no agreement.** With one for exclusive writing, which Linux offers by `IOC_PR_RESERVE`, the device itself refuses other machines' writes. SCSI also has a compare-and-write, by `SG_IO`. Disks that machines share are mostly SCSI or NVMe.
  The other machine would then get an error, and lose no acknowledged write. Its failover would have to release the standby first, which the manual asks anyway.
- **Zeros over a part that was copied** are another program's data, and are told by a durable note of how far the copy has got. A crash leaves only the last batch in doubt, and not the whole device.

Both are mended below. The unit test writes zeros over zeros, so it shows the limit.

## Reserving the disk

A standby now reserves a disk from just before a step or a first copy writes it, until it closes it. It does not while it only fetches or reads, since a reservation outlasts a kill, and would then hold up a failover to another machine for no gain.
The next step ends one that was left, and so does `--release`.

We tried that code in an emulated guest, with Linux 6.1, on one disk of the kernel's SCSI target that three initiators shared.

| Trial | Result |
| --- | --- |
| One initiator reserves | Its writes pass, and another's are refused. That one cannot reserve either. Afterwards both write, and no key is left |
| The holder is killed | The other stays refused, until the first reserves again and lets go |
| A multipath device over two of them | Its writes pass, and the third's are refused. The first form left a key behind: ending the reservation makes the second path report that, and a second try stops at the first path. It now ends without naming the key |
| A partition, and a logical volume | Neither is reserved. By our reading the kernel would reserve the whole disk below, and so stop other machines' use of its other parts |

A machine that is registered with another key, as cluster software does, is left as it is, and the step goes on unreserved. NVMe was not tried, nor a whole standby on such a disk.

A device is also read around the page cache now. By reading, pages that the kernel had read ahead could hide a write that another machine had made since.

## Zeros over what was copied

`wipefs` is the usual case: it zeroes a few bytes. The copy now records a checksum of each page that it has written, once that is synced, and replaces no page that has changed since.

| Option | Why not |
| --- | --- |
| How far the copy has got | It goes in the order of packs, not of addresses |
| A list of the ranges that were copied | A scattered terabyte has tens of millions, and after several tries each needs its moment too |
| One sum of all pages, checked when the copy goes on | Zeros that land after that check would still be overwritten |
| **Four bytes for each page, in a sparse file** | Built. It takes up to a thousandth of the volume until the copy ends, and two syncs for each batch |

A first copy of 768 MiB to a loop device took 7.6 and 10.4 s, against 11.8 and 8.4 s without it, on a machine with a load of about 100. So we could not measure a cost.

A stop or a failure records the pages that were being written. A kill or a power cut cannot, which is the doubt that the reader left: in one history the standby's write to a page lands and another program zeroes it, and in the other that write never lands. The device and the record are the same.

The tests are those of `Reservation`, `StandbySafety.LeavesAnotherProgramsZerosInWhatItsFirstCopyHadWritten` and `StandbySafety.KnowsAlsoTheWritesOfAFirstCopyThatAFailureHasCutShort`.

## Checked by a model reader: the added words

**They hold.** A record before the write cannot say whether it landed, and one after it can be cut off. So a page of the batches under way may be zeros in both histories, and the copy must go on after a plain crash.
