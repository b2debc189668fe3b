# A fill overwrites what it cannot tell from its own

**Found by** a model, by reading its own [fix](../proving-a-half-filled-disk.md). **State:** narrowed.

## How it showed

A resumed fill overwrites another program's zeros, and its data in a range that was being filled at a kill. It also overwrites an acknowledged write if power fails within 200 ms and that entry of its map rots.

## Cause

Zeros are what an unfilled range holds, and a range that was begun may hold anything. A rotten last entry looks like one that a power cut tore, until the note is newer.

## What was tried

On a device, a range that the fill had begun is now tested too. Its own writes are no longer listed as begun there, and just before it writes a range, each byte must be zero or the point's. That also saves a sync.
A range that a client had begun is still overwritten. So is a file's, within the minute in which its times do not tell: a file is judged at the start, when the point's bytes are not at hand.

These were weighed for the rest, and none was built.

| For | Option | Why not |
| --- | --- | --- |
| Zeros | Fill every pending byte with a pattern first | It writes the whole disk twice before it is served. Short of that, a disk with another program's zeros has the same bytes as one without |
| A range that a client began | Require zeros or the point's bytes there | A write that a crash cut short leaves neither, and a refusal strands a clone |
| A file's begun range | Judge it late, as a device's | A file that was written after a kill would be served with errors, where it is now refused unchanged. Having both needs a field in the map for who began a range |
| The map's last entry | Write each entry twice | A third sync for each first write, against a power cut and rot together |

## Test

`KnownIssue.AFillOverwritesWhatItCannotTell` is expected to fail, with zeros. `HalfFilled.AnotherProgramsDataStaysWhereADevicesFillWasCutShort` has its former story.
