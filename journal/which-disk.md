# Which disk may become `latest`

## The problem

A splitter that is started on a disk copies it, and that disk becomes `latest`. If it is one that the volume had left behind, the present silently goes back by days. Earlier points stay, but the application runs on old data.

Up to 0.3.0 a start guessed whether a disk without the log's lineage was stale or freshly restored. It weighed the file's time with 5 s of slack, the identities of four earlier primaries, eight sampled writes, eight
overwritten pages, two votes by majority, an attribute that `restore` left on a file, and another on a device's node. Each was added for one tester's case, and ten bugs remained, of both signs:
[a copy](bugs/copied-stale-disk-becomes-latest.md) or [a touched disk](bugs/touched-stale-disk-becomes-latest.md) passed, and [a filled device](bugs/new-filled-device-is-called-stale.md) was refused.
The first of those pages proves why: a stale disk and a restore of the moment at which it was left have the same bytes. Only the operator knows which is meant.

## The rule

A disk is the volume's present one if its state directory has the log's lineage, is not behind what the log knows of it, and was written for that file or device. Any other must equal `latest`, or equal the point that `--from` names, in every byte and before it is served. Or else it needs `--supersede`.
Nothing else is looked at. `models/lineage.pml` has the protocol, and `host/splitter/lineage.cc` the code.

## Options

| Option | |
| --- | --- |
| More clues | No clue can part two histories that leave the same bytes |
| `--supersede` for every other disk | It closes the hole. We had rejected it, since a flag that every recovery needs is soon added unread |
| **A claim that is checked, printed by the restore** | Built. A wrong path, a wrong point and an unfinished restore are all refused, so the flag cannot be added unread to any harm but going back to the point that it names |
| Check the claim in the background | The application would start at once, but every range must then be checked before it is overwritten. [Built later](first-write.md) |
| Skip the copy of a disk that equals the log's end | It would save the second read. The note would have to be made up from the log's state, and sums of 32 bits would stand in for a copy. Left for that step |

## Smaller decisions

| Question | Decision | Why |
| --- | --- | --- |
| What does the printed command name? | A position | A time can be refused over a clock, a bookmark can be made again, and `latest` moves |
| Must that position still be a point? | It need only be retained | The first host of a group to be protected anew opens a gap, which can reach back over the point that the other hosts were restored to. So can a lost host, after `--give-up` |
| What is `latest` for one volume? | The log's end, or else the group's `latest` | They differ while a host of a `gap` group is awaited. A disk that was restored from either must pass |
| A `--from` for the volume's own disk | Checked once | `restore --onto` leaves no other sign on a device. The note keeps a checksum of the claim, so one that stays in a unit file costs no read and refuses nothing. Ignoring it would not be "checked"; checking it each time would stop the next boot |
| One volume is restored, and the others stay | `--from GROUP/VOLUME@POINT` | The others would fail a claim about the whole group |
| What does `--supersede TIME` cover? | Volumes last changed by then | It was "last heard". A fill prints its command at its start, and stopping the old splitter or `volume move` would then have voided it |
| No cluster at the start | Another disk waits, even in a `gap` group | It used to start alone, take writes, and be refused later |
| A volume in its first copy | Any disk passes, but one that was left behind | There is no `latest` to lose, and none to compare with |
| A device without a serial number | Known only while the start finds it as it was left | All such devices have one identity, and change places in a reboot. A whole read at each boot would take hours, and would refuse the right disk after a power cut |

## Two holes that the model showed to need closing

Both were found by reading, and the model fails without either fix.

- A comparison takes long, and the old splitter may wake and save a write meanwhile. So the attachment of another disk names the last record that was compared, and the leader refuses it after any other.
- A splitter could die between noting its verdict and attaching. The old disk went on for days, and the note still said that it replaces that lineage. It now also names that lineage's last record.

## A host's clone

A clone has the state directory, the lineage, and the same inodes and UUIDs. The log does show that its note is out of date, but so is that of a host that was taken back to a snapshot, which 0.3.0 served inside a gap.

| Option | |
| --- | --- |
| **A note that is behind the log makes no disk known** | Built. It treats both alike, so it needs no clue. A reverted virtual machine boots without its data disks until its operator gives `--supersede`, unless they equal `latest` |
| Refuse it only while the volume is attached | A clone would still pass while its original reboots, and most reverts would be refused |
| Take another machine's disk for another disk | A pair of hosts that share a disk and its state would pay a whole read at each failover, and be refused after a crash |
| Refuse it only on another machine, by its SMBIOS UUID | Built first, and last in f5c3c319. A clone that kept the UUID, or whose splitter was not root, still became `latest`. We called that a limit, and a second model did not accept it: nothing tells the two apart, but refusing survives both |

A refusal costs a revert one option, from an operator who is at work on that host anyway. A wrong guess cost a clone's victim its present. The revert still stands: no start writes the primary.

Dropping the UUID was not enough. Reading found two more ways in, which a clone with a new UUID had too:

| The clone passed if | Now |
| --- | --- |
| The log had lost its end, and with it the session that showed the note to be old | The write that the log knows to be noted is compared in any case, and an attachment no longer clears it |
| The original wrote between the clone's verdict and its attachment | Every first attachment names the last record that it saw. The model fails without that |

The tests are `Lineage.AnOldCloneIsRefusedThoughItsOriginalIsSilent`, `Lineage.ACloneThatHasStartedAloneIsRefusedOnceItReachesTheLog` and `Blackout.WithTheLogsEndLostAPrimaryGetsNoneOfAnothersWrites`.

### Three refusals that were wrong

A note is behind only if the log has heard that a copy of it durably held more: a later session, or a later write. No power cut can leave that, so a power cut never needs an operator. The first version broke this three times.

| Refused | Why | Now |
| --- | --- | --- |
| A disk that had lied about a sync, after a power cut amid writes | To catch a very recent clone, a note that trailed the acknowledged writes counted only if a sampled page matched. Every busy host's note trails them, so a sample was deciding a refusal | That check is gone. The sample opens a gap, and the moment before is pinned |
| A running host, after all nodes had gone back with their memory | A deposed leader described a log that lacked the volume. The splitter set its count of writes back for that log, its attachment failed, and the true log then found the count behind. The simulator found it | The count goes back only once the attachment holds. Keeping the old count in memory would not have outlasted a crash in between |
| An untouched host, after the log had lost its end twice (seed 1312) | The first loss set its count back from 58 to 14, and it went on to 51. The bucket had some of the lost writes, so the second loss left the log at their end, where 53 was noted. The two numbers named different writes | A count is compared only with one of the same numbering. The note keeps where its count last went back, and how far it had come: `Note::recount`. The test is `Blackout.ALogThatIsBackAtItsOldCountRefusesOnlyAClone` |

The third took a new field. Ignoring the count of a log that has lost its end lets clones in. The note's times go on while a host is cut off, and its position moves only at the next checkpoint.
Never using a number twice would be cleaner, but changes what an attachment means in the stored log.

### The note hears first

The log heard of an acknowledged write after 0.1 s, and that it was noted after 0.3 s. A clone from in between was served although the log knew that it lacked a write. If the one sampled page matched, it even had no gap,
and history mixed both disks' writes until a comparison found that, or for good if they were overwritten first.

**The tally is now synced before the report.** So whatever the log knows as acknowledged is noted, and the rule above refuses the clone. A disk that lied about a sync still has that write in its note, and needs no operator.
If the sync fails or takes over 1 s, the report goes anyway, since the log's list of ranges must stay short. A note that lacks a reported write then has all of its disk compared in the background, with its moments unproven meanwhile. A difference opens a gap and pins the moment before.

| Option | |
| --- | --- |
| Compare whenever the note trails, with no earlier sync | Every busy host's note trailed, so each power cut would cost a whole read, and need the store |
| Report only at the tally's own pace | The time in which a clone passes with no gap would grow from 0.1 s to 0.3 s |
| **Sync the tally for each report** | Built. No write waits for it. A busy volume syncs its state directory once for each report, where it did five times a second. That was not timed |

The tests are `Lineage.ACloneIsRefusedAsSoonAsTheLogKnowsOfAnAcknowledgedWriteThatItLacks` and `Lineage.ACloneOfAHostThatCouldNoteNothingMakesNoMomentOfBothDisksWrites`.

### What is left

A clone passes if its original is silent, began no later session, and had reported no later write. That takes one look, which is 0.1 s on a host of up to 32 volumes, and one sync.

| | A clone | A power cut |
| --- | --- | --- |
| 1 | The host's disks are copied | Nothing happens |
| 2 | A write is saved in the log | The same |
| 3 | It reaches the primary and is acknowledged. The host dies | The host loses power before the write reaches the primary |
| 4 | The copy boots | The host boots |

At step 4 the disk, the state directory and the log are the same. The power cut must be served with no gap and no operator, so the clone is too. Each moment is one that a disk held, and those before the start have the write, but `latest` lacks it. The original is refused when it returns.

No rule at the start can part the two. Three other designs would:

| Design | Why not |
| --- | --- |
| Tell the log before each acknowledgement | A second round trip and sync for every write |
| Write the primary before the log | After a crash nothing says where the primary is ahead, unless each write first syncs a map of that |
| Put the log's last writes on the primary at a start | A start would write a primary on a guess, which has destroyed restored disks |

Three more were weighed for costing no write anything. None closes it.

| Design | Why not |
| --- | --- |
| Pin the moment before each step that follows the primary | Every busy host's power cut would hold a week of history, and offer a rollback that nobody needs. The start's log names that moment instead |
| Each write says how far the [intents](write-intents.md) are synced | No power cut leaves a state directory behind that, so only a clone that lacks just the last batch would pass. It changes the stored record, and is the next step |
| Sync the intent, then the primary, then the log | Whatever the log has is then on the primary, so any clone shows. But it is three waits in a row where there are two, except in a sequential run |

So it is no limit. We [later took the first of those three](bugs/recent-clone-becomes-latest.md#fix). A clone of a host whose state directory had failed is also served, but inside a gap, as a disk that lied is.

The price is on the other side: a state directory that loses what it had synced looks like one that went back to a snapshot. Its disk must then equal `latest`, or have `--supersede`.

## Cost

| | |
| --- | --- |
| A start on the volume's own disk | Nothing. `Lineage.ItsOwnDiskIsNotReadBeforeItIsServedAndNeedsNoStore` counts the bytes |
| A start on another disk | One more read of it, before it is served, and it needs the store. A refusal mostly comes within the first 64 MiB |
| The write path | The first writes on a new disk no longer read what they overwrite, and the log's state no longer samples each write |
| Users | One option after restoring an earlier point, after a fill, or after a host goes back to a snapshot. After a crash that also lost the state directory, `--supersede` if writes were in flight |
| Evidence | A disk that had lost its state directory was compared before its copy, and a difference made earlier points suspect. That also [condemned restored devices](bugs/restored-device-makes-history-suspect.md). Now a difference is a refusal, and `--supersede` [marks them](bugs/recopy-hides-an-outside-write.md#one-rule-for-full-copies) |

The comparison uses the stored checksums, 32 bits for each piece or block. So a block that differs passes once in four billion times, and the copy that follows still makes history equal to the disk.

## Size

Lines of `.h` and `.cc` files.

| | Before | After |
| --- | --- | --- |
| `lineage`, `first_changes`, `succession`, `restore_mark`, `device_mark`; now `lineage` and `content_check` | 625 | 311 |
| `recheck` and `verify`, which held the comparison before a copy | 574 | 496 |
| New: the printed command, parsing `--from`, and a node's answer about a point | 0 | 170 |
| In all | 1,199 | 977 |

## A second model's check

[The recent clone](#what-is-left) is not accepted as a limit, and stays an open row. The histories are the same only under today's write path: one more round trip would let the log know of every acknowledged write.
Where it did know, serving a disk that lacked the write was a choice. That part is [mended](#the-note-hears-first).

A later one read that mend, and agrees on both. The last 0.1 s stays open for a cheaper reason too: at the start the log knows that the disk lacks a saved write. It could pin the moment before and say so, which is true of a power cut as well, and is no gap.
