# A lost write that is overwritten leaves a hole in unproven moments

Seed 2774 of the simulator found it. Every node's disk ignores its syncs, a write is saved, and 5 ms later the nodes and the host lose power. The primary has that write. The log, etcd and the state directory know nothing of it.
The splitter serves at once and compares in the background. The application makes two writes elsewhere, and then overwrites the lost range, 150 ms before the comparison ends. That finds no difference, so no gap opens.

The restored image was the volume as of the two later writes, but for the three bytes that the lost write had changed. It is a prefix of the log, and is marked as unproven. But the disk never held it, and the warning reads as if only the last writes could be missing.
The judge asks that an unproven volume be as it once was. That is the right demand, so it was left as it is, and the seed fails.

By reading, the released splitter could do the same with a flushed write. Now every saved write outlasts the power cut on the primary, so it takes less luck.

## Options

None is built.

| | Cost |
| --- | --- |
| Compare before serving | After every power cut of a whole site, each volume waits for a read of all its bytes |
| Refuse the moments from the first new write to the end of the comparison | Every such power cut costs a gap, though honest disks lose nothing |
| Until the comparison ends, take the checksum of each page before its first overwrite, and compare that | A read before those writes. The checksums must outlast a second crash, or that must open the gap. It is the only one that costs honest disks neither a wait nor a gap, and it would prove those moments too |

Its test is `KnownIssue.LostWriteThatIsOverwrittenLeavesAHole`.
