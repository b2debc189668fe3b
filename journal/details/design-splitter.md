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

A sequential run lists 4 MiB of intents in advance, and needs no sync within that. Up to four batches run at a time, unless they overlap. The finisher completes each edit of more than one block, and shares the primary's lock.

## Starting

Another splitter that may still serve the volume counts as dead if it neither answers nor writes for 2 s. A disk whose note is behind the log is refused (`lineage.h`). The note is saved with a new session before the splitter attaches. If a sampled page differs outside the ranges that are followed, the whole volume is dirty.

| In step 3 (`object_to_log`) | What must have happened |
| --- | --- |
| The log's last session is not one that the note lists | Another splitter has had the volume, or the log has lost this one's session |
| The log says that the note once knew of a later write than it does | The state directory went back to a snapshot |
| The log ends before the last write that the note knows | The cluster lost saved writes |
| The log is in [strong doubt](../../docs/design/log.md#where-a-log-ends), and the splitter crashed | The cluster may have lost saved writes |

If the splitter crashed and the log is only in slight doubt, it serves the volume and *rechecks* in the background. It [compares](../../docs/design/splitter.md#comparing-a-primary) the primary
with history, and takes any difference for a lost write. Before it serves, it follows the primary wherever an intent lies beyond the log's end, so no later moment lacks such a write. That is up to 16 MiB, the smallest first, and the rest is left to the comparison. The primary may have the only trace of one:

| Before the recheck has reached some bytes | What happens |
| --- | --- |
| The application overwrites them | The write waits until they are read, and their checksum is synced in the state directory (`overwritten.h`). The recheck compares that with history as it was |
| That checksum cannot be taken, kept or compared | The write goes on, and the splitter logs a warning. The moments since the doubt stay unproven |
| History cannot be read there for two minutes | They are sent again, and the moments since the doubt stay unproven |
| A gap opens for any reason, so they may be copied | The moments before the gap stay unproven. A lost write that lies wholly in what is copied is not found |

## Following the primary

The log's state lists each write's range until the splitter reports it as acknowledged, which it does at least every 256 writes or 8 MiB. So a start has a short list, and reads neither the store nor the journals.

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

- The primary was clean at this time. If the host later finds an outside change, its gap begins at most a minute earlier.
- The state directory durably knows of this write. If the note later knows less, it has gone back to a snapshot.
- Every write up to this one is durable on the primary.

| What differs at a start | If the log has a later write, or the intents an early one | If it has none |
| --- | --- | --- |
| A page | A gap, unless an unacknowledged write is to this page | A gap |
| The modification time, or the count | A background comparison, since another program may have written too | A gap |
| Any other trace | A background comparison | A background comparison |

The log pins the moment before a gap that is found at a start for seven days (`divergence.h`).

## Copying without locks

The application goes on writing while a dirty range is copied, so the copy's old bytes could reach the log after a newer write. The copier therefore tracks the live writes
that overlap the range, from those that had not reached the primary when it began to read. It leaves their bytes out, since the log has them already. No write waits for a copy.

Holes, and runs of 16 KiB or more of zeros, are sent as small records without data.

A large copy must not fill the journals. Each answer of the leader says how far the log is shipped, and the copier limits its unshipped bytes by the rate of shipping.

Bytes that the log has are left out of the whole volume's copy too. Each second the copier takes the long ranges that live changes have covered, and marks them clean once those changes are saved.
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

A splitter that goes alone drops its attachment and its unsaved records, and marks the note ahead. A write then waits for the dirty map to be saved only if it sets a new bit on disk.

| The dirty map | One bit covers | Most bits. A larger volume gets coarser ones |
| --- | --- | --- |
| In memory | 4 KiB | 4 million, and fewer on a host with over 16 volumes |
| On disk | 256 KiB | 262,144 |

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

Sending an order's id again asks for its progress, so long orders outlast a failover (`src/node/hosts/`).

A splitter with a promise asks the leader every second, so steps 3 and 4 need no command. It drops a promise without a decision only once it has seen a committed record past the deadline.

## Early writes

The intents also list the *hot* ranges: up to 8 MiB that many recent writes went to, and what lies just ahead of a sequential run. A write there waits for no intent, so its commit takes one sync. They are withdrawn within 0.4 s of the last write.

An application commits *steadily* if its last eight flushes each followed a saved write within 0.2 s, the last of them just now.

After any crash, history [follows the primary](#following-the-primary) in every range that is listed as early. If the nodes lost power too, such a write looks just like an acknowledged one that every journal has dropped.
So the start tells the log to leave the volume's moments unproven, from the log's end until that start.

## Comparing a primary

The node's part is `src/history/digest_pass.cc`.

| The range is | Its checksum comes from | The node downloads |
| --- | --- | --- |
| A whole piece | 32 bits from the timeline, and 32 from the pack | About 16 bytes |
| Whole 4 KiB blocks of a piece that is partly overwritten | The pack's [block sums](../../docs/format/packs.md#block-sums) | 8 bytes for each block of that pack |
| Any other part of a piece, or in an old pack without sums | Its bytes | Its frame |

`varve verify` reads every stored byte instead, so it also finds what the store has lost. In either kind, a pack that cannot be read counts as damaged history.

The node walks the timeline once, sorts the extents by pack, and visits each pack once. It then sorts the sums back into the volume's order, for the host's disk. So the cost is linear in the size of the volume.

### While the host writes

A pass over a large volume takes hours, and compares with the moment at which it began. So a checksum that differs is only a *candidate*: usually the host has written there since.
The splitter asks for the candidates again at the present moment, and watches for writes while it reads them. One that still differs, and that no write has touched, is a real difference.

If a write has touched only a part of the range, the splitter takes its own checksums of the rest, and has them compared with history at that very position (`sum_check.h`). No later write can spoil that.

After a failure, the comparison repeats only the span that was under way, of up to 256 GiB.

### What follows a difference

1. The splitter tells the log, which marks as *suspect* all the time since history was last found equal to the primary. Those moments have every saved write, so they restore, with a warning.
2. It opens a gap at the present, copies those ranges, and closes the gap.

A full copy would also hide a difference, so it marks that time too, unless the disk has just been compared with a point.

| Exception | What happens instead |
| --- | --- |
| `varve verify` without `--repair` | Only step 1. The group is `verify-failed` until a comparison that began later is clean |
| The host stopped together with every copy of its log | The difference may be a saved write that the journals lost, so the gap reaches back to that stop |

## Words and classes

| Word | Meaning |
| --- | --- |
| Tally | A small, fresher file beside the note, with the last acknowledged write |
| Ahead | A flag in the note: the primary may hold writes that never went to the log |

| Class | Its job |
| --- | --- |
| `WritePath`, `DurableEditor` | Append a write to the log, make it durable on the primary, and acknowledge it |
| `Ledger` | Saves the note and the dirty map |
| `Proof`, `Sentry` | Look for other programs' changes: at a start, and while the splitter runs |
| `Replica` | Holds those parts, and acts on their verdicts |
| `Copier` | Sends dirty ranges. In a first copy, everything is dirty |
| `SessionOpener` | Attaches, and decides whether the log is still this host's |
| `Protection` | Vouches, goes alone, comes back and detaches |
| `Volume` | The [NBD export](../../docs/design/splitter.md#the-nbd-server), and resizing |

Requests in progress hold [about 65 MiB](../../docs/design/splitter.md#the-nbd-server). Copies and replies from history hold about 16 MiB each, and the dirty maps 8 MiB for up to 256 volumes.

## Replacing a splitter

The running splitter listens on an abstract Unix socket, its *door*, which is named after the state directory's inode and the random token in its file `door`. Each side checks that the other has its user id.

Under systemd, `systemctl reload` starts the successor. The old splitter tells systemd the successor's process id before it exits.

| Rare case | What happens |
| --- | --- |
| A primary does not answer for 15 s in step 2, no quiet moment comes in 30 s, or a write hangs | The replacement is refused |
| Step 6 takes over 10 s, plus 10 ms for each volume | The successor is killed, since it holds the lock |
| The running splitter dies after step 5 | The successor serves, as if step 7 had come |
| A served volume gets another primary | The successor breaks off in step 2, judges that disk as a start would, and begins again |
| The running splitter is still opening a primary | The successor leaves it alone until that process has ended, for which it waits up to 15 s. Otherwise both could claim it |

## Moving a running guest

- **At each step the guest's chain of images holds all of its data.** Below an overlay, a primary changes only where the overlay hides it, or where the bytes stay the same.
- **The commands keep no record.** Each reads where every disk is from libvirt and from the splitter's list, and goes on from there. A lock in the state directory keeps two of them apart, and each `virsh` that one has started holds it too.
- **A volume is *held* while its guest may write elsewhere:** from before it starts until all disks have switched, from before a release's overlays, and while the splitter sees an image over it. The list says so, through restarts. A held volume never tells the log that its copy has ended, so it stays in its first copy, or in a gap.
- **An overlay is deleted only once the guest has its writes elsewhere.** Its name has a checksum of its primary's path, and those of primaries that the guest no longer has are left.

QEMU locks an image that it only reads, so the splitter cannot lock all of a guest's primary as it does others. It takes one byte that every splitter asks for, and the byte with which QEMU forbids others to write.

The splitter's watch of a guest is in `src/host/service/machine_watch.cc`.
