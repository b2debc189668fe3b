# A changed primary: details

Rare cases and exact rules that [the manual's page](../../docs/primaries.md) leaves out.

The moment before the gap stays pinned even if the volume is retired. If retention thinned it away while the splitter was stopped, the point before it is pinned instead.
A host's own credentials may verify `GROUP/VOLUME`.

## Where the gap begins

Within 3 s of a crash, a file's change time may be the splitter's own work, so the gap begins at the next start. It does so too for a reverted host that has not run since its group was set to `gap`.

| The change | The gap begins |
| --- | --- |
| While the splitter runs | At the last clean check |
| To a file or a loop device, while no splitter runs | At the file's change time, unless that is within 3 s of a crash |
| Any other change while no splitter runs | At the next start |
| A host of a `gap` group is reverted to a snapshot | When the host was last heard, since it may have written without the cluster |

## Evidence

On a host with very many volumes, the splitter looks only every 2 s.

| Evidence | Shows |
| --- | --- |
| The kernel's reports of opens and closes | A program that had the primary open for writing, which starts a [comparison](../../docs/primaries.md#comparing-a-primary-with-its-history). One that keeps it open starts one every ten minutes, and is `host-trouble` in `varve status`, if the splitter runs as root. A stop or a replacement beside it starts one too. The moments while it had it open have a warning, whatever the comparison finds |
| A file's modification time | Any write while the volume is idle or stopped, or over a minute after a crash |
| The kernel's count of a device's writes | The same while it is idle or stopped, within one boot, if the write goes through that device. A stop of over 10 s, or a write to a partition's disk, starts a comparison |

With inotify, a write that falls inside one of the splitter's own is found only by the comparison that follows its program's close.

Four changes leave none of this evidence:

| The change | What happens |
| --- | --- |
| A small write just after a crash, to a block device across a reboot, or just after a stop where file times are whole seconds | The splitter cannot rule it out, so it starts a [comparison](../../docs/primaries.md#comparing-a-primary-with-its-history), which finds the write |
| The host goes back to a snapshot that lacks under about 0.1 s of writes | It looks like a power cut. History follows the primary, with no gap, for the writes that the log had not yet heard were acknowledged. Earlier moments still have them |
| A host of a `gap` group goes back to just before it began to write without the cluster | The same. What it wrote without the cluster is on no disk any more, so the moments of its silence [are refused](../../docs/overload.md#the-policy) |
| A write that the kernel does not report, in the last 10 s before the splitter dies | The next start may find it, and opens a gap. The moments since the last check of the sampled pages have a warning |

| Evidence | Shows |
| --- | --- |
| The kernel's reports of writes | Another program's write, unless it uses `mmap`, native AIO or another name of the device |
| A file's modification time, or the kernel's count of a device's writes | A write while the volume is idle or stopped. The count does not survive a reboot |
| Checksums of a sample of written pages | A primary that was reverted, was restored onto, or lost synced writes |
| The usual superblocks | A file system that was mounted directly |
| The log's record of the state directory | A host that was reverted |

The kernel's reports come through fanotify. Where that is forbidden, as by Docker's default profile, the splitter uses inotify. A warning may then cover all moments since its start.

## Comparisons

Ranges that a node asks for again, to heal or [refresh](../../docs/design/history.md#refresh) them, are compared too. After a crash together with its nodes, a splitter compares eight volumes at once.

A comparison finds only what still differs. So a write that left no evidence gives no point a warning if the application overwrites it first, or if it lies in a piece that is copied because the application wrote there inside a gap.

A full copy takes in any such write without finding it. So it gives the points since the last comparison a warning, whatever its cause, unless it is another disk, or has just been [shown to hold](../../docs/recover.md#protecting-another-disk) `latest` or the point of its `--from`.
That includes a `--supersede` of the same disk. The warning does not mean that a write was found.

A write that was partly overwritten may have no stored checksum for what is left of it. A node then reads that part from the store, at up to 16 MB/s for each host. This
happens if the part is not aligned to 4 KiB, or if it shrank so much that [checksums for its blocks](../../docs/format/packs.md#block-sums) were left out. It also reads all that was stored before 0.4.0.

| A comparison runs | If ranges differ |
| --- | --- |
| Every six to seven days, and whenever the splitter cannot prove that the primary is unchanged | They are copied inside a short gap. Points since the last comparison get a warning |
| After a host has crashed together with every node that holds its log | The journals may have lost a saved write. The ranges are copied, and the gap reaches back to the crash |

A routine comparison takes one volume at a time, rests for at least half of the time, and downloads only data that has no checksum.
