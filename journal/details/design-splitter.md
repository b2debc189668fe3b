# Rare cases of the splitter

The full rules behind [the design page](../../docs/design/splitter.md), as they stand in release 0.6.0. That page defines the words.

## Writing the primary

A write that the log has saved waits about a second for a state directory that hangs, and not at all for one that fails. Writes then go on without intents, the tally or a fresh note, and `varve status` names the volume.
Those files may lag, so the next start goes by the log and the primary's traces. A write does wait for as long as it takes where the directory would have the only record of it: to go alone, to begin a new session,
in a fill or a check, and to overwrite bytes that a recheck has yet to compare. In a `gap` group it also waits at a change of leader.

| The batch | How it is written |
| --- | --- |
| Has only writes of whole blocks: 4 KiB in a file, a sector on a device | With `O_DIRECT` and the kernel's asynchronous I/O |
| Has any other edit | With no other batch under way. A write is widened to whole blocks with the bytes around it, and made with `O_DIRECT` too |

Only a file's last, partial block is written through the page cache, and any file that is not on ext4, XFS or btrfs.

| The primary | |
| --- | --- |
| A file on a local file system | The splitter deposits a copy of the batch, and writes. The finisher wakes only if the splitter dies, and makes the batch again |
| Any other file, which another host may have taken by then | The finisher makes each edit at once, for the splitter |
| A device | The same for a zeroing. A direct write needs no help |

A file is read through the page cache for clients, and directly for copies and comparisons. A device's cache is never used, since the kernel does not keep it right under asynchronous direct writes.

## Starting

If the splitter crashed and the log is only in slight doubt, it serves the volume and *rechecks* in the background. It [compares](../../docs/design/comparison.md) the primary
with history, and takes any difference for a lost write. Before it serves, it follows the primary wherever an intent lies beyond the log's end, so no later moment lacks such a write. That is up to 16 MiB, the smallest first, and the rest is left to the comparison. The primary may have the only trace of one:

| Before the recheck has reached some bytes | What happens |
| --- | --- |
| The application overwrites them | The write waits until they are read, and their checksum is synced in the state directory (`overwritten.h`). The recheck compares that with history as it was |
| That checksum cannot be taken, kept or compared | The write goes on, and the splitter logs a warning. The moments since the doubt stay unproven |
| History cannot be read there for two minutes | They are sent again, and the moments since the doubt stay unproven |
| A gap opens for any reason, so they may be copied | The moments before the gap stay unproven. A lost write that lies wholly in what is copied is not found |

## Following the primary

The splitter reads those ranges from the primary, and appends them behind a `step` record. The leader waits until all have come, and appends them together, a nanosecond apart.
So no other volume's write comes between them, and no bookmark. **No moment between a step's first change and its last is a point.** The log's state refuses those as it does a rollback's.
The list of restorable times shows no break for a step of up to 0.1 ms. The log pins the volume's last moment before a step for seven days, since a clone's original may have acknowledged those writes.

| Situation | What happens |
| --- | --- |
| The ranges hold over 32 MiB of data, or the leader fails within a step | The step reaches the log in parts, and the group's moments are refused until the last. If the host dies meanwhile, that lasts until its next start, or until the volume is retired |
| The log has a resize that the primary lacks | The step takes it back. If that returns over 32 MiB, they are copied inside a gap |
| The volume is in a gap or a first copy, or a range cannot be read | The ranges become dirty |
| The primary has failed a write | Nothing later is reported until the note has that range as dirty |
| The note is from a splitter before 0.4.0 that crashed | That one acknowledged writes from the page cache. The primary is compared with what history has changed since the note's checkpoint, and is refused if it differs. The refusal names a restore onto it only if `latest` has all of the log's writes, and each of the primary's bytes is history's, at the log's end or at that checkpoint (`older_note.cc`) |

## Proving the primary

Reading a whole primary at each start would take hours. So the splitter keeps a small sample of it, a *sighting*: the checksums of about 120 known pages, and
the primary's *traces*, which are a file's times or a device's count of writes. About every 10 s, a *checkpoint* reads the pages and saves all this in the note. The tally gets the pages that are still known before each acknowledgement, and each look saves the traces.
A `checked` record has one page too, of the newest acknowledged write, since a power cut may take the last tally.

Only a checkpoint reads the pages, so a difference that is found after a crash may be older than the crash. The moments since the last checkpoint are then suspect.

While no splitter runs, history has every saved write, and the group's other hosts go on. So a change that is found at a start takes moments back only from the file's
change time, and only if that cannot be the splitter's own work, has not gone back, and the host's clock has not jumped. Otherwise the gap begins at the start.

A late modification time opens a gap even if the log has a later write. A splitter writes a primary only while its saved note is under 30 s old, so a time
over a minute after the note, and after the log last heard it, is someone else's. This rule is not used if the host's clock has jumped against the log's.

While it runs, the splitter *looks* at the traces every 100 ms, or less often on a host with over 32 volumes, down to every 2 s. It reads the
pages again at each checkpoint. About once a second it appends a `checked` record, which tells the log three things:

## Copying without locks

The same holds for the whole volume. Each second the copier takes the long ranges that live changes have covered, and marks them clean once those changes are saved.
If the primary then fails such a change, its range is dirty again.

## Gaps

The log must know beforehand that a splitter may go alone. So the note allows that only after a vouch that says so is saved. When the policy
changes to `slow`, the note forbids it before the log is told. `volume retire` and `volume move` order the same promise for 10 s, so that no moment waits for a volume that leaves.

If the policy becomes `gap` while a write waits, the log may be unable to save that vouch. Any node then saves it in the group's placement in etcd. From then on the open epoch
calls no further moment exact, and the next one begins with the vouch (`node/log/noted_vouches`).
A leader without etcd does not hear of it, so its readers ask the other nodes, and refuse the moments after such a vouch. One that reaches etcd after the volume's next session has begun opens no gap.
A vouch in etcd ends no doubt. So a splitter that returns to a doubt, and finds its acknowledged writes in the log, repeats that vouch there before it opens its gap. One that has restarted meanwhile cannot, and its gap begins where the doubt did.

A host may have to start while the cluster is out of reach, so a clean stop leaves going alone allowed. The log then cannot tell a stopped splitter from one that
has started again and writes alone. So moments after that stop wait for its next vouch, as those of a silence do. They are then unproven, unless the next session begins within 2 s, which is too soon to have started alone.
A stop whose record arrives over 2 s late is dated when it was sent, by the check just before it.

Only the note says that a splitter went alone, and a snapshot can take that back. So a splitter proves a silence only if it ran throughout. Its first vouch says
that it *was away*, and so does one after the log's clock has gained half a second on the host's, as it does when a machine's memory is put back. The log then leaves the silence unproven.

## Rollback

1. Each splitter saves a *promise* in its note: it keeps clients away, and obeys the log, if the rollback begins before a
   deadline on the log's clock. It answers once it has finished any comparison that has a cause. That may outlast the deadline, so the job rehearses this step.
2. The job pins the present as a bookmark, judges the target once more, and asks the leader for one record that names the target and the volumes. The
   leader refuses after the deadline. Moments after that record cannot be restored, since they are a mix. Retention keeps the target.
3. Each splitter that sees the record writes the old bytes as ordinary writes, and tells the leader.
4. When the last has done so, new moments can be restored again, and the splitters drop their promises.

| What went wrong | The splitter |
| --- | --- |
| It returns with another primary, or without its state directory, and so with no promise | Overwrites nothing, reports nothing, and keeps clients away. The rollback stays unfinished until another takes its place |
| The log loses the decision before this primary has changed | Forgets it |
| The log loses it later | Declares it again for its own volume, before it closes the gap, and finishes. If other volumes had a part it does not report, since the log would not wait for them |
| The log loses the target too, which is then in a gap | Declares it again, but changes nothing more, since the new log may have another record at that position |
| Its volume has left the group while the primary was half rolled back | Refuses that primary |
