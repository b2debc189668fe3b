# A node that went back with its memory cut the log short

**Found by** a model tester of the operator's tools, twice. **State:** fixed.

## How it showed

One of a group's two nodes went back to a snapshot of its virtual machine, with its memory, from the present epoch. The other restarted on its sound disk. The next epoch began at the snapshot's end.

- Saved writes that were not shipped were dropped, though the other journal had them. The gap that the splitter then caused began too late, so a pinned bookmark restored older bytes, with exit 0.
- If the writes were shipped, new records got positions that the store had already, and the shipper skipped them. `latest` was then wrong, and the group was called protected.

## Cause

A copy that had not restarted was believed without question, and so was a leader that changed its own epoch. Only a recovery from disks asked etcd how far the log was known to be committed.
And a loss that a splitter reported reached back only if a recovery had cast doubt.

## Options

| Option | Verdict |
| --- | --- |
| Distrust a live end if another journal reaches further | That is usual: a leader has records that are not committed yet |
| Seal every copy, and take the furthest | Every failover would wait for its dead node |
| **Compare a live end with etcd's marks: released, served, and the leader's note** | Built. They are read before the seal, side by side with the first, so writes wait no longer |
| Treat any copy that is behind them as an old disk | Right for a follower. A leader goes on numbering records of its own, so its journal has other records at the same positions, and they would be shipped |
| Keep such a leader's committed part, and open a gap | Safe, but drops saved writes that the other journal has |
| **Treat such a leader as wiped, and bar it from that epoch's spans** | Built. Unbarred, a repair would find that it holds those positions already |

A loss that a splitter reports in a frame, with no doubt on its volume, is now a gap from that splitter's last record.

## A leader that stayed in its epoch

A model tester of the core then took a leader back while etcd was out of reach, so no epoch changed and nothing was compared. The leader numbered its ticks with positions that the follower had already.
The follower dropped them as resends, and answered with how far it had synced. That was only a failure to retry while it lay past the leader's end, and a commit once the ticks had caught up. A pinned bookmark restored the snapshot's bytes, with exit 0.

| Option | Verdict |
| --- | --- |
| **An answer past the leader's end stops it for good** | Built, as the tester proposed. Not enough alone: records that queue while it reconnects can catch up before the first answer |
| **A copy compares a resend's time with its own record's, and seals the epoch if they cannot be the same** | Built. It refuses with `kExists`, which stops the leader too |
| Each answer names the time of its last record | Would leave no race, but changes the frame. Not tried |

A stopped leader changes the epoch itself, and is barred as above. It asks for no successor, which would not know to bar it. Neither rule can fire in a sound run: an epoch has one leader, which gives each position one time.

## What is left

| Case | |
| --- | --- |
| The lost records are newer than etcd's note, by up to 200 ms, and no live splitter says so | They are dropped, with no gap from the old end |
| A leader's clock has gone back with it, and it catches up within one round trip, over more than one frame | The follower has no time to compare the first frame with, and its answer commits the leader's own records. The frame that reaches its tail seals the epoch, too late for those |
| A leader that has gone back is replaced by a live follower, or restarts, before it has changed the epoch itself | It stays a holder, and a read of its journal may get its own records. Only a chain of checksums along the log would tell |
| Every copy goes back at once, with its memory | No epoch changes, so nothing is compared, and positions are used again |

These were found by reading, but under QEMU a follower did take over from a stopped leader, when etcd returned. It read its own journal, so the restores were right. To avoid them, take a node's snapshots without its memory.

The tester of the core left two more notes. Neither is mended:

- In one run of eight, with etcd paused, a leader that had gone back aborted on "only committed records are shipped". That was before the two rules above, and was not reproduced. The abort is a restart, so the leader is not barred.
- An optional change of epoch that is called off never compares the leader with etcd's marks. A copy's proof does not depend on that, as it forces a change.

## Tests and cost

`GoneBack.*`. The simulated world cannot copy a process, so they move the other copy and etcd forward instead. The testers' three cases under QEMU pass too. `KnownIssue.NodeRevertedWithItsMemoryCutsTheLogShort` shows the first case that is left.

Two more reads of etcd in each change of epoch, and a new field in a span. Hosts now wait for the other copy, as they do after an old disk. A barred node cannot take that epoch's second copy, so with no third node the group is degraded until that epoch is shipped.

## With a hash chain

[The chain](../hash-chain.md) has replaced the comparison of times and the bar.

| Case above | Now | Test in `GoneBack` |
| --- | --- | --- |
| Not noted by etcd | A failover hears every copy that is up | `TheOtherCopysRecordsAreKeptThoughEtcdHadNotNotedThem` |
| Caught up within a round trip | The answer names its hash | `ACopyTakesNoRecordThatFollowsAnotherLog` |
| Replaced or restarted unnoticed | It lacks the span's last record, so it gives none | `ALeaderThatWasReplacedUnnoticedGivesNoneOfItsOwnRecords` |
| Every copy at once | etcd's note differs, and a gap opens | `EveryCopyAtOnceIsAGap` |

Three narrower cases were left. Each needs a second fault.

| Case | What happens | What would close it |
| --- | --- | --- |
| Every other copy is silent at the failover, and etcd had not noted the last writes | They are dropped. Only their splitter opens a gap, once it is heard. `KnownIssue.NodeRevertedWithItsMemoryCutsTheLogShort` | Nothing tells it then from a leader that died before those writes. Doubt after each such failover would hold moments back whenever a host is down. The silent copy's journal could open a gap when it returns |
| A copy forgets a seal, and the deposed leader has not heard of its successor | The two acknowledge writes in a dead epoch until either reaches etcd. None is shipped or called exact, and the splitter opens a gap | A lease from etcd for each write, which would stop writes whenever etcd is down |
| Every copy goes back, makes records, and restarts before it has reached etcd or the noted position | The gap begins after those records | Beginning every such gap at the last release, also after plain old disks |

## Where the gap begins

Reading found a fourth case, worse than those three. If the host died too, its next splitter found the loss and sent a lapse. With no doubt on the volume that began a gap only then, so the moments between stayed exact, and wrong, for good.

All late gaps had one cause: they began at a place that the log chose, its end or the present. The rule is now that **lost writes lie after their splitter's last record in the log**. A log takes a volume's records only in order, and none from a splitter
that was acknowledged further. So that record is one that both histories have, whatever else the log has made since.

| Who shows the loss | The gap begins | Test |
| --- | --- | --- |
| A running splitter, in a frame | At its last record, now also under doubt | `GoneBack.TheGapBeginsInTimeThoughEveryCopyHasMadeRecordsOfItsOwn` |
| A splitter that starts | The same: it sends that very frame before it attaches | `LostWrites.TheGapBeginsAtTheDeadSplittersLastRecord` |
| etcd's note, which no journal reaches | At the earliest last record of any attached splitter, but not before the last release or the epoch's opening | The first |

After plain old disks a gap now begins earlier too, by up to the second between a splitter's reports. Nothing tells their last ticks from those of a copy that went on.

Our first try let a lapse with `found_loss` reach back. Seven tests failed: that flag also means "the primary was changed" and "it went alone", and those gaps must begin late. The frame needs no new field.

**Should the splitter keep the hash?** No. Its write number already names its content, and the log either has that number or not. A hash would show a log that differs and has all of its writes, which is no loss.

**May a recovery rest on one copy's word?** Take two histories. In one, a host and its group's leader die at the same instant. In the other they live 100 ms longer, save a write that etcd has not noted yet, and die, and the follower goes back to that instant.
The follower, etcd and the store have the same bytes in both. A deposed leader that goes on with a host, both cut off from the rest, looks the same again. So until the host or the other copy is heard, any rule treats them alike.

| Rule for an end that one copy gave | In the first history, which is an ordinary loss of one machine that is both host and node |
| --- | --- |
| Wait for the other copy | No failover without the dead node |
| Hold later moments until each splitter vouches | Every other host of the group has no point until an operator gives the dead one up |
| Mark them unproven until then | They all come with a warning, which stays, and the host compares all of its volumes when it returns |
| **Believe it, and let the splitter take it back** | Exact, and right. Built |

The second would never restore wrongly, and the third never without a warning. Both pay in a common fault for one that needs a revert with memory as well, so neither is built. That is a choice, and the row stays open.

Two witnesses could still be heard, and are not. The silent copy could show its committed writes when it returns, if the host never does: `KnownIssue.NodeRevertedWithItsMemoryCutsTheLogShort`. And a splitter that crashes
does not know of unflushed writes from its last 200 ms, so it reports no loss of only those.

## An end that one copy gave is unproven

That choice broke the rule that a moment is exact only on evidence that outlasts the faults, so we took the third row after all. **An end is proven by every copy of its epoch, or by every attached splitter.** Until then later moments come with a warning.

What had put us off was a warning that stays. It need not: a running splitter vouches as it reaches the new leader, and a dead one is spoken for by the silent copy when that returns.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How is it kept? | A stretch of its own; a slight doubt that holds nothing back | The doubt. A splitter that crashed then compares its primary, which finds the writes of its last 200 ms |
| From when? | The end; the later of etcd's note and the splitter's last record | The second. A leader that has gone back ends in ticks of its own |
| The silent copy has writes that the log lacks | Drop them and open a gap; append them | Append them. If the host is gone, nothing else has them. The moments between are a gap if a later record shows the commit |
| And if none shows it? | Append at once; never; after 15 s | After 15 s. Every crash of a busy leader leaves such records, and a host that was only cut off can still prove those moments |
| A deposed leader whose follower forgot the seal | A lease; let the splitter refuse earlier epochs | The second. If the splitter never met the successor, it has not vouched there. If it has, it goes back only on etcd's word. It saves the epoch before it vouches, so that holds after a crash too |

The price: a host that dies together with one of its group's nodes leaves a warning until one of them is back. If the host is first, it compares its volumes, and that stretch stays unproven.
A failover costs each volume one vouch and one save of its note, and no more commits of etcd: the list of silent copies goes in with the swap, and out with a release. The write path is as before. The code grew by about 300 lines, and we found nothing that it makes needless.

At first the silent copy was asked once a second, and `Doubt.ARollingRestartOrACleanStopCausesNone` still found the warning a second after a restart. It is now asked every 200 ms.

At first writes were put back only up to the volume's first lost record that is no write or routine check, such as a vouch or an attachment: replayed late, those would say what is no longer true. That [has been mended](#every-record-comes-back).

| Test in `GoneBack` | Planted bug that it catches |
| --- | --- |
| `NothingIsExactWhileTheOtherCopyIsSilentAndItsWritesComeBackWithIt`, `TheSilentCopysVeryLastWriteComesBackToo`, `ASilentCopyThatReturnsEmptyProvesNothing` | `call-an-unheard-end-exact`, which is the old rule |
| `EitherTheSilentCopyOrTheSplitterProvesAnOrdinaryFailover` | `trim-an-unheard-copy` |
| `ASplitterDoesNotReturnToALeaderWhoseFollowerHasForgottenItsSeal` | `return-to-an-earlier-epoch` |

## The limit

*Every* copy of an epoch goes back, at least one with its memory, past writes that etcd had not noted, and their splitter dies or is cut off before it can tell.

Take two histories. In the first a host dies at the instant T, and the copies' machines are paused then, and resumed. In the second the host lives 100 ms longer and saves a write, and the machines go back to T.
Every node's memory and disk, etcd and the store have the same bytes in both, and the host says nothing. The first is lawful, and restoring `latest` after a host's death is what the product is for. So any design that calls it exact there does so in the second.
The same holds for copies that all go back to before their seal, and serve a host that is cut off with them: to the rest that is a dead host, and to them an outage of etcd.

Only one more witness of each write could tell, which is one more copy: `--copies 3`, or etcd on the write path. The argument then holds for that number. A splitter that knows of the write opens a gap from before it as soon as it is heard.
One that crashed before its state directory knew cannot, and leaves the write on its primary for the next comparison to find.

## Every record comes back

Writes behind a lost vouch, lapse, clean stop or attachment were dropped, though a journal had them. The rule is now that **each of a volume's records comes back if it is the next, and none of them ends the doubt.**

| Question | Options | Chosen, and why |
| --- | --- | --- |
| A stale vouch | Replay it; a new kind of record that says nothing; a snapshot that takes its number and hash | The snapshot. A replay would call the moments between exact, and a new kind changes the stored format |
| A lapse, the end of a copy, a clean stop | Void them too; replay them, and cast the doubt again | Replay. Without its lapse a half-made copy would restore |
| An attachment | Give its writes to the old session; replay it | Replay, with its first record. The writes belong to that lineage, and its splitter may still run |

Three more ways to drop such writes went with it. A volume whose first attachment was lost never waited for the silent copy. A copy with a damaged record gave none of those before it.
And a volume stopped waiting before its writes were back, so a failed fetch dropped the rest. The last two were found by reading, and have no test.

`GoneBack.TheSilentCopysWritesComeBackWhateverLiesBetweenThem` lost 10 writes of 20 under the old rule. `AVolumeWhoseFirstAttachmentOnlyTheSilentCopyHasComesBack` has the new volume. The code grew by about 70 lines, none on the write path.

## The wait outlasts the proof

Reading found three more ways to drop writes that a journal still had: an operator gave the host up, a recovery from disks doubted the volume, or the writes lay behind a damaged record. Tests then lost all 20 writes after a give-up, and all 20 behind a damaged tick.
Writing them found two more. A copy whose damage had changed its journal's identity was not read at all. And of two silent copies, one that returned empty or damaged could end the wait for the other.

All had one cause. One flag, `awaits_copies`, answered two questions: whether the copies can still *prove* a volume whole, and whether they may still *have* its writes. Whatever ruled out the first ended the second.

The rule is now that **a silent copy is kept and heard while any volume is unproven, and gives every record that is the next of its volume.** The flag only says whether copies can prove.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What keeps the wait? | A second stored flag; the doubt itself | The doubt. Only a splitter's word, a proof or a gap ends it, and no format changes |
| A hole in the copy | Stop; skip it | Skip it. A volume's own numbers show whether the hole was its record. For an attachment that the log has too, its state stands in |
| When is a copy with holes struck off? | At once; never; when every copy of its epoch has answered and none gave more | The last. Two copies can fill each other's holes, and "never" would pin its journal |
| When does the gap open? | At the verdict; with the first record that comes back | The second, as a copy may now be heard many times |
| When may the copy drop its records? | After a commit; after etcd's note | The note. A commit alone can be forgotten in the same way again |

The tests in `GoneBack` are `NeitherGivingUpNorARecoveryEndsTheWaitForTheSilentCopy`, `ADamagedRecordOfTheSilentCopyCostsNoOtherVolumesWrites`, `NorDoesADamagedAttachmentThatTheLogHasTooCostAny` and `TwoSilentCopiesMakeUpForEachOthersDamage`.
The file grew from 225 lines to about 290. A hearing costs one more note in etcd, and one call for each damaged record. A dead node now stays listed while a given-up volume does, and meanwhile only splitters can prove later failovers.

## What does not come back

In both cases every copy of some record is gone, which is more than the copies cover.

- **A volume's writes after one of its own records that no copy has.** One copy forgot it, and the others are damaged there. It may have been a write, and the disk never held the later ones without it.
  So the volume comes back up to that record, with a warning: `AWriteThatNoCopyHasAnyMoreEndsWhatComesBack`.
- **Writes of a volume that is in an open gap, because every copy of a later epoch was lost too.** Writes come back at the log's end, and no moment there is a point until the volume is copied again. The silent copy cannot speak for what that later epoch had,
  so it must not close the gap: `ASilentCopyClosesNoGapThatTheLossOfEveryLaterCopyHasOpened`. As after any loss of every copy, what was not shipped is gone. This rests on the fault model, and not on two histories that look alike: a history that could be rewritten in its past could keep them.

Nor is anything put back for a volume that was retired, or whose splitter has reported the loss. That one is in a recorded gap, and is copied again from its primary, which has the writes.

## A gap that was lost with its record

The simulator found it. Every copy went back, and their own ticks were shipped before the splitters were heard. The gap then reached back over those ticks, rightly. Three seconds later every disk lost the gap's record, and the recovery began
its gap at the last release. So a shipped moment without acknowledged writes was a point again.

etcd's note had that gap all along, but only readers used it. Now **a log that ends short of its note keeps all that the note refuses**: `GoneBack.AGapThatEtcdHasNotedOutlastsEveryCopyOfItsRecord`.
That left the warnings, which the note did not have, and a gap whose every copy is lost before etcd has noted it. The rule is now that **a log that has lost records takes back whatever any witness still knows of.**

| Witness | What it gives | Test |
| --- | --- | --- |
| etcd's note | Also the unshipped warnings. Refused times come back as unconfirmed, since their readings are gone | `GoneBack.WarningsOnShippedMomentsOutlastEveryCopyOfTheirRecords` |
| Any running node | The gaps that the leader had told it of, which only readers used to ask for | `GoneBack.AGapThatEtcdHadNotNotedIsKeptByAnyOtherNode` |
| The running splitter | The log's time of its last answer | `GoneBack.AGapThatEtcdHadNotNotedReturnsWithItsSplitter`, `LostWrites.TheGapBeginsBeforeThemThoughALaterLossHasOpenedOne` |

| Option that lost | Why |
| --- | --- |
| Give the splitter its verdict only after the note | Alone it changes nothing: the copies can be lost while it waits, or before it is first heard |
| Answer no lapse or finding before the note | Writes would stop while etcd is down |
| Let every repeated report move the gap back to the splitter's last record | After any ordinary loss of every copy, that refuses up to a second of right, shipped moments: `GoneBack.AnOrdinaryLossOfEveryCopyTakesNoShippedMomentBack` |

The time of the last answer tells those two apart. After an ordinary loss it lies inside the gap. A log that went on without the write gave no later answer, so then it lies before the gap.
A splitter that has restarted does not know that time. By reading, its full copy then [leaves a warning](recopy-hides-an-outside-write.md#one-rule-for-full-copies) on every moment since the last comparison. With no witness at all it is [the limit](#the-limit).
It took about 80 lines. At first the nodes were asked only by a log that ended short of its note. But an unnoted gap leaves no such sign, so every recovery in doubt asks, and their word itself shows the loss. Such a recovery waits up to half a second more, and the write path pays nothing.

## A second model's check

The limit is accepted. Every witness of the write has gone back or is silent, and what remains is a host's death. A design could only put a warning on every such death, which tells nothing apart.
It kept the writes behind a lost vouch as an open row.

A later one read their mend, and accepts that a give-up, a recovery and another volume's damage no longer cost writes. It does not accept all of [what does not come back](#what-does-not-come-back) as a limit.

| Case | Verdict |
| --- | --- |
| Behind a *write* that no copy has | A limit. No design has its bytes, and the disk never held the later writes without it |
| Behind a check or a vouch that no copy has | Open. Every write has a whole copy. If each record named its volume's last change, the hole would be seen to be harmless: `KnownIssue.ADamagedVouchCostsTheSilentCopysLaterWrites` |
| Into an open gap, after a later epoch has lost every copy | Open. The silent copy's writes follow the last moment before the gap, so they could make a point there. Only appending at the log's end forbids it |
| The splitter has reported the loss, and its host dies before the new copy ends | Open, for the same reason. A journal has the writes, and no primary does any more |
| The volume was retired | No fault. An operator has ended its history |

None of them is called exact, so they are lost data and no wrong answer. That model wrote the second mend of the lost gap itself, and [a third has read it](#a-reading-of-the-lost-gaps-mend).

## A record names its volume's last change

A hole in a volume's numbers might have been a write, so nothing behind it came back. Now **a record follows its volume's last change, whatever checks and vouches lay between.**
The leader puts their count in each record, and the leader that puts it back passes over those that it lacks.

| Option | Verdict |
| --- | --- |
| The count alone | The volume's chain of hashes would break, and a splitter that returned would be fenced as a clone. So the record has the hash too |
| A record of the leader's after each run of checks | It would lie beside them, where the same damage takes it |
| **Two fields in the record, set by the leader** | Built. Two bytes in a journal if the record follows a change, twelve in a frame, and one look-up. Not timed |

A new leader counts from nothing, which is enough: every copy of its epoch has all that came before. `GoneBack.ADamagedVouchCostsNoneOfTheSilentCopysWrites` and `GoneBack.ARecordCountsTheRoutineOnesBeforeIt` test it.

## An open gap takes nothing back

This stayed open until [the salvage](#salvage). The plan was to put the writes back at the gap's start. A log grows only at its end, so the nearest thing is to append them, and part the gap for one moment.
That is right only if history at the end still equals history at the gap's start. By reasoning it does not, in either case of the row:

| The gap's cause | What lies between its start and the log's end |
| --- | --- |
| The splitter has reported the loss | It attaches again at once, so part of a new copy, and newer writes. The old writes would go over those |
| A later epoch has lost every copy | Whatever that epoch had shipped but not released, of which the recovered state knows nothing. Other volumes may be half copied too |

Either would make `latest` a mix that no disk ever held, where it is now an older, whole moment. So it was not built. What would close it: first append the gap's first content for every range that was changed since,
read from the store, or let history branch at the gap's start.

## A reading of the lost gap's mend

The rule holds as written. These were found by reading:

| Finding | State |
| --- | --- |
| A lapse with a time in its offset and no payload escaped the limit on how far back a host can open a gap. No splitter sends one | Refused now: `GoneBack.ALapseCannotReachBackWithoutItsLimit` |
| A failover that a live copy ends, beside a silent one, does not ask the nodes. If that copy has gone back past a gap that etcd had not noted, the gap's earlier moments are points until the silent copy or the splitter is heard | [Mended since](#a-failover-asks-its-new-copies) |
| A node repeats a known gap with a later position. If only ticks after it are lost, the recovery opens a new gap | Harmless: committed records are gone, and nothing shows that they were ticks |
| After a power cut, each group asks every node | Not measured with many groups and nodes |

## Salvage

A volume in an open gap lacks the lost writes until its splitter has copied it again. If the host was lost first, the silent copy had the only ones, and was told to drop them.
The rule is now that **a silent copy keeps its records while a gap is open, and if nobody closes the gap they make one moment inside it** (`node/log/salvage.h`).

The leader compares the log's end with the moment at which the two logs parted, appends that moment's bytes wherever they differ, and then the copy's writes. Then it parts the gap at its last record.

| Option | Verdict |
| --- | --- |
| Append them only if nothing was written inside the gap | Passes the old test, but a splitter attaches again within milliseconds |
| Lay them under what was written inside the gap | Would keep the newer writes too. But nothing shows that the host wrote nothing alone in between, so it could be a mix |
| Let the splitter keep each record until etcd has noted it | Its memory would have no bound while etcd is down, and a crash loses it |
| Let history branch | Every reader, the shipper and collection assume one line of positions |
| **Take the volume back, and replay** | Built. Readers need no change. A try that is cut short needs no record either, as the next comparison takes it back |

| Question | Chosen, and why |
| --- | --- |
| When? | Once every splitter in the gap has been silent for a minute. It voids what they have copied, and a live one brings the same writes |
| Which records does the log lack? | The placement has each volume's last write at the failover. The state's own numbers no longer say, since a new session uses them again |
| Other hosts' volumes | Never taken back. Our first design did, to make a true moment of the group. That would have buried their later writes, which retiring the lost volume makes restorable |
| And if they have been written since? | The moment is withheld until the lost host is given up, which means just that: exact for the others, an earlier state of this one |
| The records' numbers | They go on from the volume's last, as copies. So its last change stays, and a host that returns is not taken for a clone |
| A later epoch loses every copy | The parting moves back to what survived. Otherwise the replay would begin on content that is gone |
| The copy's journal | It drops what it shares with shipped history. A copy of a volume can take hours, and a pinned backlog would fill it |

The tests are `Salvage.*`, which restore bytes through the cluster and from the store alone. They replace the known issue's test, whose nodes had no store.
It costs about 350 lines, and some 20 bytes for each volume in the placement while a copy is listed. The write path is as before. A salvage reads all that the group wrote inside the gap, which was not timed.
A host that is cut off for a minute inside such a gap begins its copy again, even if the silent copy's extra records were never acknowledged: nothing tells which they are.
The simulator's hosts are away for less than a minute, so its seeds do not reach a salvage.

### A second reading

Another model read it for wrong moments, and found two. Each has a test that failed.

| Fault | The rule now |
| --- | --- |
| A volume that was being copied at the failover went back to the parting. So `latest` had it half copied, beside a sibling's later writes, with only the mark *unproven* | The parting is a base only for a volume that was whole there, or that the copy's records make whole. Any other goes back to its last point, and the moment is withheld |
| Any doubt on another host's volume was taken to mean that it had only got its own lost writes back. So a later failover let a torn moment through | Only a doubt that began by the parting means that |

A host that is only cut off gets no error, in either policy, and history comes to equal its primary: `Salvage.AHostThatWasOnlyCutOffGetsNoErrorAndIsCopiedAgain`. It pays with a full copy.
By reading, so may a live host after the nodes were down for a minute, since the silence counts from its last record and not from the leader's start.

## What a salvage leaves

`KnownIssue.ARecoveryBeforeTheSalvageDropsTheSilentCopysWrites` shows the first, and the others were found by reading. The moments are refused in each.

| Case | Why |
| --- | --- |
| An operator closes the gap from another disk, or retires the volume, before the salvage | The volume has a later history by then, and the copy is told to drop its records. Only a history that branches could keep both |
| The copy is away for longer than every write is kept, and the gap began before one of its volumes' last writes in the log | The parting is thinned away. The gap's start stands in only where the volume was the same then. The copy keeps its records, and the leader logs why |
| A volume was added inside the gap, or the lost records end inside a copy, a step or a rollback | There is no whole content to go back to, or to end with. The writes up to the last whole one come back in the second case |
| Two silent copies are damaged in different places | They are [joined](salvage-drops-more-than-listed.md#two-damaged-copies) only if both answer by then |

## A failover asks its new copies

A live copy that had gone back past a gap's record ended the epoch beside a silent one, and etcd had not noted the gap. The gap's earlier moments were then points again.
Asking every node was rejected, since each failover would wait for the slowest. But a leader tells *every* node of such a gap, so any one will do, and the failover waits for its new copies anyway. It now asks those, for one more round trip.
`GoneBack.AFailoverBesideASilentCopyHearsOfAGapFromItsNewCopy` tests it. If they missed the news or have restarted since, the gap still returns only with its splitter.

## Strays

Salvage has given way to [strays](../strays.md), which depend on no parting, base or later history. That closes all that a salvage left, and the limit too: the writes behind a hole in the only copy are rescued.
The tests are `Rescue.GivesThemThoughTheVolumeWasRecoveredFirst`, `Rescue.GivesASilentCopysWritesAndThoseMadeInsideTheGap` and `Rescue.GivesWhatLiesBehindAHoleInTheOnlyCopy`.
