# A lost write that is overwritten leaves a hole in unproven moments

Seed 2774 of the simulator found it. Every node's disk ignores its syncs, a write is saved, and 5 ms later the nodes and the host lose power. The primary has that write. The log, etcd and the state directory know nothing of it.
The splitter serves at once and compares in the background. The application makes two writes elsewhere, and then overwrites the lost range, 150 ms before the comparison ends. That finds no difference, so no gap opens.

The restored image was the volume as of the two later writes, but for the three bytes that the lost write had changed. It is a prefix of the log, and is marked as unproven. But the disk never held it, and the warning reads as if only the last writes could be missing.
The judge asks that an unproven volume be as it once was. That is the right demand, so it was left as it is.

By reading, the released splitter could do the same with a flushed write. Now every saved write outlasts the power cut on the primary, so it takes less luck.

## Options

| | Cost |
| --- | --- |
| Compare before serving | After every power cut of a whole site, each volume waits for a read of all its bytes, and for the store |
| Refuse the moments from the first new write to the end of the comparison | Every such power cut costs a gap, though honest disks lose nothing |
| Compare each range with history before its first overwrite | Writes wait for the store |
| **Take each range's checksum before its first overwrite, and compare that later** | Built. It costs honest disks neither the store nor a gap |

## The rule

**A recheck also compares what is overwritten before its turn. Only a finding takes a moment back.** A write to such bytes waits for a read of them and one sync of the state directory, shared by its batch. The checksum is kept with a position at which history must have had those bytes, so it outlasts a second crash, and a second loss. A difference makes a gap from the doubt on, as any other does.

A copy erases the trace too, from history's side, and a checksum cannot always be taken, kept or compared. Those moments stay unproven, as all of a recheck's do.
Taking checksums before each copy would find more, but after a crash the splitter no longer knows which dirty bytes it has changed itself.

Commit 3599ecb9 went further, and was wrong. A failed checksum opened a gap, and any gap during a recheck withheld every moment since the doubt until `give-up`.
We took a recheck for rare and short, and loosened the simulator when seed 2785 objected. But a killed host and one paused node start one, and it lasts as long as the store is down.
In an outside check on honest disks one lasted three minutes, and stalls of 500 ms withheld all of them, with a bookmark that had been restorable. Seed 1048 lost its `latest` so.
In seeds 713 and 1695 a bad sector opened a gap, and in 1040 retention did. To refuse right moments after common faults is worse than to warn of a wrong one after every disk has lied, so both rules are gone, and the simulator is as strict as before.

The checksums are compared with history's bytes, up to a MiB in a request, since stored checksums have other bounds than writes do. A large volume under scattered writes therefore takes about a request for each, and its recheck ends later. None of this was timed, and none of it runs outside a recheck.

## What is left

A restore that is made before the recheck has got there, or after the host or its state directory was lost meanwhile, or after the lost range was copied or overwritten with no checksum, still gives such a moment, as unproven.
Take two histories. In one, write A is saved and every journal drops it. In the other, A is never made. In both the power fails, the host returns, B is saved, and the host is destroyed before A's range is read. The journals, etcd and the store are the same, and in the second history B must be restored.
Only taking no write until the whole primary is compared avoids the first, and that stops every application after every honest power cut, for as long as the store is down too.

## Tests

`Blackout.ALostWriteIsAGapThoughItIsOverwrittenBeforeItIsCompared`, which also requires no gap from honest disks through a second power cut, and `Blackout.HonestMomentsStayUnprovenPointsIfBytesAreCopiedOrOverwrittenUnseen`.

## A second model's check

What is left is not accepted as a limit, and stays an open row. The two histories do leave the same bytes, but only because B was taken before the comparison. The first option survives both, at the price of time alone.
The moment is never called exact. Its warning should say that earlier writes may be missing, and not only later ones.

## The warning

It now says that earlier writes may be missing though later ones are there, and `tests/system/test_doubt.py` asserts that.
Every unproven stretch gets those words, also one that can lack only its last writes, since a stored stretch does not say why it is unproven.

## The design that lost: compare before serving

Every remainder has one cause: the log takes a write before anyone knows that history mirrors the primary. So d79a5e8b built the first option. While a recheck was due, the log took nothing from that splitter.
That closed the row, and replaced about 290 lines of checksums with 130. It needed three details:

- The comparison preceded the step that follows the primary, which could otherwise bring in part of a lost write without the lost one before it.
- A host that had started alone compared before its gap could close.
- A small volume waited for the host's other volumes of its group, since its writes may depend on one that a large volume has lost.

We took it back, because of who pays.

| | Compare before serving | Serve at once |
| --- | --- | --- |
| A site's power cut, with honest disks | Each application waits for a whole read of its primaries: by arithmetic 17 minutes for a TB at 1 GB/s | No wait |
| The same, and the store is still down | A `slow` group's application does not start, and a `gap` group gets a gap | No wait and no gap |
| Every journal's disk lied, and the host then loses the trace | A gap | A moment with a hole, which restores with a warning that says so |

The first two rows are the common fault, and the manual promises that a host starts after a crash while the store is down. The design had to reverse `Starting.AfterASitesPowerCutNeedsNoStore` and weaken three more fault tests, which should have stopped us sooner. All four are as they were.

Its scenarios stay. `Blackout.AMomentWithAHoleIsNeverExactWhateverBecomesOfTheLostWritesTrace`, `Blackout.AMomentWithAHoleIsNeverExactInAGapGroup` and `Blackout.AMomentIsNotExactWhileAnotherVolumeHasYetToFindItsLoss` require the warning or a refusal.
`KnownIssue.OverwrittenLostWriteLeavesAHole` shows what is left.

## A second model's check of taking it back

Taking it back was right, since the wait broke a promise. But that does not make the rest a limit, and it stays open.
The two histories differ on the host before the power cut. A splitter that synced each write's number to its state directory before it wrote the primary would see the loss at its start, with no read and no store.
That costs a sync on the write path, and breaks no promise. Only a state directory that has failed or lied as well would be left.

## Closed while the state directory keeps its syncs

The host now syncs each write's range beside the log's round trip, and a start follows the primary in those that the log lacks: see [write intents](../write-intents.md). `Blackout.ALostWriteLeavesNoHoleIfTheStateDirectoryKeptItsSyncs` loses the trace afterwards in three ways.

What is left needs every journal's disk to drop synced writes, and the state directory to do the same, or to have failed or hung, in one power cut. Journals, etcd, store and state directory are then those of an honest power cut a moment earlier.
Only the primary differs, at an unknown place, so only [a whole read before serving](#the-design-that-lost-compare-before-serving) could tell. `KnownIssue.OverwrittenLostWriteLeavesAHole` shows that case.
Lost changes beyond the 16 MiB that a start follows are left too, if no later intent shows that they were acknowledged. A design could close that, so it is no limit.

## Rules that would cost no write anything

Being honest afterwards is today's rule: the moments are unproven, and a difference makes them a gap and pins the moment before. What is left is a moment that is served with that warning. To refuse it needs a sign before the comparison.

| Rule | Why not |
| --- | --- |
| Open a gap over the intents beyond 16 MiB | A large trim that waits through an honest power cut leaves the same intent, and a crash must cost no gap |
| Beyond 16 MiB, follow only what reads as zeros | It covers a lost trim, and sends next to nothing. But on a device the start would read all of a range that was zeros already, and large writes are left |
| Refuse a recheck's moments if the state directory had failed | The disks may all have been honest, and then right moments are refused |

## Refusing the moment

Moments under a recheck are refused until it has compared every byte. If it finds a difference they are a gap, and if it cannot finish they stay unproven. After a power cut of everything, `latest` is held back until the comparison ends.

`tests/known_issues/fixed/overwritten-lost-write-leaves-a-hole.py`.
