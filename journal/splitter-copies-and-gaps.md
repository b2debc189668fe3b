# Copying a live volume, and going on alone

The options here were reasoned about, not measured, except where a figure is given.

## A copy must not land behind a newer write

- **Lock the range while it is read.** Live writes then wait for a cold disk read.
- **Read again if a write overlapped.** A hot block, such as a database's log head, can starve the copy for ever.
- **Leave the overlapped bytes out.** The log has them already, from the write itself. Nobody waits and nothing repeats.
  Built. `verify` reuses it to tell a difference from a write in flight.

A first copy is a resync with everything dirty, so there is one copier and one thing to resume. Holes are sent as zero
records in both: history may hold another primary's bytes there. One zero record over the whole volume at the start would
be smaller, but a crash just after it could roll it forward onto the primary.

## The dirty map

A write alone must wait for its mark to be durable, and a gap should resend little. One granule cannot do both: small ones
cost a save for nearly every write, and large ones resend too much. So there are two maps, 4 KiB in memory and 256 KiB on
disk, and only a crash falls back on the coarse one. In the simulator a gap with one 8 KiB write and one 4 KiB trim reads
exactly 12 KiB to close.

A list of ranges was the first idea. Bounded to 32,000 entries, 256 MB of scattered 8 KiB writes on a 1 TB volume would
force ranges about 32 MB apart to merge, and so dirty most of it.

## The attachment during a gap

Keeping it means keeping the stalled writes' payloads, up to 32 MiB for each volume, for as long as the gap lasts. Dropping
it bounds memory, and makes coming back the same code as starting. The cost is that a recovering node would miss this
splitter's testimony, so the splitter still offers it while it looks for the leader.

A volume that returned to a nearly full journal would stall for `--max-stall` again at once, and the host would spend most
of its time stalled. It therefore waits until the journals are half empty, if they were over 65% when it came back.

After a clean stop a `gap` splitter does not start without the cluster. Its detach told the log that the volume is at rest,
and writing alone would leave wrong moments that look restorable. Never detaching would allow it, but then every stopped
host would block its group's restores.

## An acknowledgement inside a gap

The first version acknowledged a write alone once it was in the primary's page cache, as NBD allows. Real power cuts on
separate machines then lost such writes. An application on Varve is otherwise never punished for a missing flush, and a gap
is the worst time to start. Now the primary is synced, once for each batch, whenever a crash would not be rolled forward.
That includes the moments after coming back, until the note says so. For the same reason a splitter that crashed outside a
gap no longer starts without the cluster. Comparing boot ids would have let it after a plain kill, but would also have
trusted a page cache that a failed or reset disk can empty.

The simulator found a relative: a power cut during a first copy, with the host down until history is thinned. Thinned
history cannot say which uncopied bytes were written. Syncing every write of every first copy would close it, at the price
of a third sync on each write for up to two days. That is done only for groups that keep every write for under 24 hours.
