# Proving that a primary is history's own

## The problem

[The first rule](splitter-trust.md) objected to a later modification time and to a changed superblock, at a start. Trying the product from
outside gave restores that exited with 0 and were wrong: a data disk that alone went back to a snapshot (512 blocks), a host that went
back and had its revert undone, a file written beside an idle splitter, and a clone that took a live host's volume. Random faults had
found none of them, because nobody had drawn a person's mistake.

They are one kind, so there is one rule: the log must explain every difference from what the last splitter saw.

## Which evidence

| Option | Outcome |
| --- | --- |
| The last N pages written | Not enough. A log's tail is written again after the checkpoint, so the log explains those pages, and a revert hides behind them |
| 48 slots that keep a page for 0 ms to 17 minutes, and are freed when it is overwritten | Built. They fill with pages that are seldom written. It costs one or two 4 KiB checksums and a scan of the slots for each batch |
| An older modification time is a revert | Not built. A clock that is set back does the same, and the pages see a revert anyway |
| Unflushed pages must survive a kill | Not built as evidence. Storage can lose its cache with no reboot, and a false objection would leave saved writes off the primary |
| Read the file's time around each of our writes | Not built. Since Linux 6.13 each reading makes the next write dirty the inode |
| inotify, or a lease | Not built. inotify cannot tell our writes from others', and a lease blocks readers while the splitter is paused |
| fanotify | Built. It names the writer, merges our own reports, and needs no privilege. It misses mappings, so the time is still read when idle |

A whole host that went back looks exactly like a power cut, from the inside. Only the log can know better, so the splitter tells it
which write its state directory has durably noted. That made a torn write of the tally a false gap, so the tally got a second slot.

## Where the gap begins

At the snapshot's date it would swallow every good point since. At the restart it leaves wrong moments. The log did not know when an idle
splitter had died, so splitters now append a record each second. A crash then lies within 100 ms of the last look, which is kept on the
host. A bookmark that a script makes just before a kill still fell inside that, so the file's change time narrows it, by at most those 100 ms.
A new file's gap begins no earlier than its birth, or restoring a dead host after two days would take two days from its whole group.

With no note there is no evidence of a change, and the gap begins at the start, as before.

Looks read traces, and only checkpoints read pages. So a page that differs after a crash may have changed up to 10 s before it. A gap from the checkpoint
would take those seconds, and their bookmarks, after every revert and `fsck`, where nothing was wrong with them. They are suspect instead.

## A silence that nobody can speak for

A host of a `gap` group is cut off, writes alone, and is put back to a snapshot from just before. Its note was the only record of those writes. Its moments
restored without them, and without a warning. All but the last option were only reasoned about.

| Option | |
| --- | --- |
| Tell the log before going alone | It goes alone because the log does not answer |
| A mark outside the disks, such as in `/run` | Gone with the reboot that nearly every revert needs |
| The same boot, or the note's change time | A volume manager's snapshot keeps both |
| A gap for every silence | Takes points from a whole group whenever one host reboots |
| Only silences longer than `--max-stall` | The stalled write may be older than the last vouch, so the first lone write can follow that at once |
| **Unproven, unless the splitter ran throughout** | Built. It costs a warning on the moments of a reboot, in `gap` groups only |

A clean stop of under 2 s stays proven, since no splitter starts alone sooner. That keeps replacements free of warnings.

A snapshot with the machine's memory brings the very process back. Its only sign is that the log's clock has run on and the host's has not, so each vouch compares them. A pause of
the process, or a slow machine, moves both, and proves its silence. A hypervisor that advances the guest's monotonic clock across a revert hides this sign. We have tested it only in the simulated world.

## A file that is replaced while it is served

Switching to the new file would corrupt the running application, and stopping would take its disk. Holding a gap open would leave the
only copy, an unlinked file, unprotected. So the splitter goes on protecting what the application sees, and says so.

## Starting without the store, or without the cluster

Keeping each volume's last 10 s in the journals until its host has synced them would always allow a start. It would also let one dead host
hold its group's journal, and it touches everything that reads "released". Instead the splitter reads what the journals still have. That
covers any crash during an outage, since nothing is freed then. After a kill it once began at the last look, which [lost writes](bugs/remounted-primary-loses-saved-writes-while-the-store-is-down.md).
Replaying records in order was the first idea. A crash halfway would leave older bytes over flushed ones, so only the newest are written.

A stopped host of a `gap` group that starts alone writes where the log believes nothing changes. The simulator showed such a restore in
1 seed of 300 at once. Refusing every moment after a clean stop would be strictly right, and would take all points from a group whenever one
of its hosts is switched off. Those moments are restored as unproven instead, and become a gap if the host reports that it wrote.

## A thousand volumes at once

With 64 of 1,024 volumes to roll forward, a start after a kill took 15 to 18 s on a busy machine, and with none 3.5 s. The guess was the store's
latency. A profile of the node showed 53% in one place: replaying each attachment copied the list of all volumes, and every volume replayed
the same 1,024 attachments for itself. Now an attachment of a known volume copies nothing, those that attach together share one position, and the
node lists that tail once. What is left is three requests for each written volume, with no hot spot.

Trusting the page cache after a kill would need no read at all. It was not built, since the log would no longer have to explain the pages that differ.

## What was wrong at first

- One unanswered question counted as a splitter's death. During a failover nobody can answer, and 1 clone in about 250 simulated ones took a live
  volume. Silence now counts only under one leader, and only if the log gets no record from that splitter either.
- A start after a reboot rolled forward what the log had before it objected to a reverted state directory. Another seed found it.
- The note of 0.1.0 has no time of the log, so moving an upgraded host's file opened a gap back to its last write. The stored estate found it.
- A new volume that could not reach the cluster was dropped for good once other volumes kept the process alive. It now waits with them.
