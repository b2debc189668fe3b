# The promises: the checker's rules, and the inner rules' tests

What [the manual's page](../../docs/promises.md) leaves out, as of 0.6.0.

## One command

```sh
scripts/check-promises run                 # each kind of fault once: about 10 minutes
scripts/check-promises run --faults 400    # --seed N repeats the choice of faults; --only "wipe node" narrows it
scripts/check-promises run --overload      # journals of 64 MiB, which store outages fill
scripts/check-promises run --faults 0 --calm 300 --rate 20MB/s    # a healthy, busy cluster
```

It starts four nodes (`--nodes`) and four hosts. Three hosts write to three groups that span them: one with the defaults, one with
`--copies 3`, and one with `--on-overload gap`. Writes have any alignment, overlap, and depend on each other across
volumes. In a fourth group a host edits pages and repeats old data, so that history holds deltas and duplicates, and every
write is kept for only 30 s. The fourth host does the same in a group of its own, and suffers the operators' mistakes in the table below. Meanwhile an operator bookmarks, restores, serves, reads the lag and collects garbage. All of it
is recorded. Only the public commands and NBD are used.

Faults follow each other, and the cluster must recover from each by itself:

| Fault | A write may wait |
| --- | --- |
| A node is stopped or killed, also in a store outage. It returns with its own disk, an empty one, or flipped bits. A node is drained, or a group moved. | 1 s |
| A node is paused, runs only in short bursts, or returns with an old disk. It is cut off both ways or one way, from everything, from its peer, or from etcd. | 2 s |
| An etcd member is killed, paused, wiped or stale, or all are down. Bits flip in the running nodes' caches. | 1 s |
| The store is killed, paused, slow, failing or out of a node's reach, or loses a newest catalogue. | 1 s |
| Two nodes at once, a node in mid-failover or with etcd down, a node with a host, the whole cluster, everything. | Until it is undone |
| A splitter is stopped, killed, paused or cut off, or its state directory loses what it had not synced. | Until it is undone |
| More than the copies cover: two nodes are wiped, or all lose their last writes, also with the hosts and etcd down. A host loses its state directory. | Until it is undone |
| The clocks of the largest minority of nodes step by up to 10 minutes. A clone of a running host starts. A splitter is replaced. | 1 s |
| A host dies with every node, is given up, and returns. | Until it is undone |
| A host's primary, state directory or both go back to a snapshot. Another program writes a primary, while its splitter runs, or is stopped or killed. | Until it is undone |

The limits are for a machine that has processor time to spare: [under overload](../../docs/limits.md#by-design) a silent node is noticed later. That a group whose log is moving waits out an outage of etcd is a [known issue](../../docs/known-issues.md#hangs-and-outages).

Partitions need root: they are nftables rules in a network namespace of the run's own. CI runs each kind once, and
requires that writes go on during a fault, but leaves the limits in seconds to a quiet machine.

Afterwards the run is judged:

| Promise | The run fails if |
| --- | --- |
| A saved write is never lost | A restore lacks one, a host sees an I/O error, a restarted splitter serves old bytes, or a primary differs from its latest point. |
| A restore is exactly its point | Any restore made during the faults, any bookmark, or any of a point every 3 s is wrong. Half of the later ones are from the store alone, and a fifth are read from `varve serve`. The same point gives other bytes a second time. |
| The lag is true | The store alone lacks a write that is older than the lag just reported. The lag reaches 5 minutes. |
| Gaps are recorded and refused | A moment inside a gap restores, or one outside is refused. A gap opens without a cause: a stall in a `gap` group, or the loss of every copy in a `slow` one. A gap from such a loss reaches back into what was shipped. An unproven moment lacks writes though a copy was left, or is no prefix of them. |
| Mistakes are noticed | A clone serves. A start overwrites a change. History does not come to equal the primary. The moment after a change is neither refused nor suspect, or one from before it, while the splitter was down, is refused. |
| Doubt shows, and lasts | A group whose host died with every node is not `in-doubt`, or restores later moments. Once the host is given up they restore without `--unproven`, or with it are refused or lack the mark. `latest` is held back with no fault. |
| Listed points work | A moment that `group show` lists is refused. A refusal names no nearest point, or one that is not exact. |
| Collection spares what is needed | A pinned bookmark, a tier's point or a moment within `--keep-all` is refused. A `gc` takes 5 minutes. |
| Bytes are intact | A restore exits with 6, or `varve check --read-data` or `varve verify` fails. |
| Waits are short | A write waits longer than above, or in the `gap` group a second longer than `--max-stall`. A group fails over before the first fault. |

Then, with the hosts quiet:

| Step | It must hold that |
| --- | --- |
| `varve diff` of two judged points | It lists exactly the sectors that differ. |
| `varve rollback` while a node or a splitter is killed, and its undoing | The primaries and `latest` are that point. No moment in between restores to a mix. |
| All but the primaries forget the last writes | The hosts find the loss, a gap covers it, and history comes to equal the primaries. |
| Packs and timeline objects are damaged or deleted | Each restore is exact, or exits with 6 and leaves no image. After a check, the store alone holds the present again. |
| A second cluster adopts that damaged bucket while the hosts write on | The old one calls nothing new shipped or pinned, and restores nothing wrong. Pinned points outlive a collection by both. Once the objects are put back, a check passes. |

To inject faults by other means, on real machines, run the two halves yourself. `watch` overwrites the volumes, which
must be empty. If a group is named `edited`, its one volume gets the page edits. List the faults in `DIR/faults.jsonl`, as
`Fault` in `lab/promises/events.py`, to give each its own limit.

`watch` needs root, and nodes that answer ICMP timestamp requests over IPv4: that is how it reads their clocks, each second. The
clocks that are within 100 ms of their median count, and a restore to a time may be off by their spread. If most clocks are further out, there is no
verdict. Bookmarks and `latest` depend only on the recorder's clock, and get no such allowance.

```sh
scripts/check-promises watch DIR --config admin.toml --kit recovery-kit.toml --seconds 600 NBD-URI...
scripts/check-promises judge DIR --config admin.toml --kit recovery-kit.toml   # once all is up again
```

## The judge

`varve-lab load --record FILE` notes when each write was due, sent and answered. Its bytes follow from a seed.
`varve-lab check G DIR --record FILE --at TIME [--until TIME]` then looks for a set of writes that explains every byte of
the images, and that

- holds each write acknowledged before the point, and none sent after it;
- holds each write wholly or not at all, and overlapping writes in one order everywhere;
- holds, with any write, all that were acknowledged before that one was sent, on any volume of the group.

A write that got no answer may be in or out, but cannot take effect once its volume is served again. The judge shares no
logic with the product. It is shown to work by `test_catches_a_lost_write`, `test_catches_a_late_write`,
`test_catches_a_torn_group`, `test_catches_half_a_write_in_flight` and `test_catches_overlapping_writes_in_two_orders`.
It cannot see a lost write that was wholly overwritten before any point that it judges.

The editing host has one write in flight, so an image must equal a state that its volume had at that moment:
`test_the_editors_judge_takes_only_a_state_of_the_moment`.

## Each rule's test

Names with a dot are in `tests/unit` and `tests/clients`; the others are in `tests/system`.
The simulator, the models and the planted bugs are in [testing.md](../../docs/testing.md).

### Journal and failover

| Rule, or the fault that it prevents | Test |
| --- | --- |
| All of a group's hosts share one log, so no restore mixes moments | `test_every_promise_holds_under_faults`, whose judge has `test_catches_a_torn_group` |
| No acknowledgement before two copies are synced | `Log.NothingIsAcknowledgedWithOneNodeAlive`, `JournalPowerCut.KeepsEveryAcknowledgedRecordAndReportsNoDamage` |
| One sync serves many records | `JournalTest.ConcurrentAppendsShareASync` |
| A copy is sealed before it is read, so an old leader commits nothing | `Rules.ASealedCopyTakesNoAppends`, `Failover.CostsLittleTimeAndNoWrite`, `Shipping.ANodeThatWakesAtAnyStepChangesNothing` |
| Of two rivals, one opens the next epoch | `Rules.OfTwoRivalsOneLeads` |
| Records past the last known commit reach two nodes first | `Rules.ATailThatOnlyOneCopyHadIsOnTwoBeforeItIsAcknowledged` |
| A restart is a seal, though an old disk forgets it | `Rules.ARestartedCopyTakesNoAppendsThoughItsDiskKnowsOfNoSeal` |
| A deposed leader acknowledges nothing, not even a resend | `Rules.ALeaderThatCannotCommitAcknowledgesNoResend` |
| Times never go back, and positions are never used twice | `Rules.TimeRisesThroughAFailoverAfterEveryClockIsSetBack`, `Rules.NoPositionIsUsedAgainAfterEveryCopyIsLost` |
| An epoch with too few copies shows as degraded | `Rules.AnEpochOnTooFewNodesIsDegraded` |
| A record that was served is never taken back | `Recovery.AWriteThatWasServedButNeverAcknowledgedKeepsItsTime` |
| The unshipped tail gets its copy back; three copies outlive two nodes | `Log.TheUnshippedTailGetsItsSecondCopyBack`, `Log.ThreeCopiesOutliveTwoNodesAndComeBackToThree` |
| A wiped node says "unknown", not "empty" | `Recovery.AWipedDiskSaysUnknownNotEmpty`, `Rules.AWipedCopyLeavesStrongDoubtEvenAfterTheEpochsStartWasReleased` |
| A restarted node's word alone never ends a log | `Recovery.OneRestartedCopyAloneDoesNotEndTheLog`, `Recovery.AnOldDiskWaitsForTheOtherCopy`, `Recovery.OneCopyIsEnoughWhenTheSplitterAgrees` |
| Splitters end a log only by what they say after its seal, of the same session | `Rules.ASplitterThatWasToldOfLaterWritesDoesNotEndTheLog`, `Rules.TestimonyFromBeforeTheSealDoesNotEndTheLog`, `Rules.ASessionThatADiskDoesNotKnowDoesNotEndTheLog` |
| Writes that every copy forgot are noticed by their host | `Blackout.AWriteThatEveryCopyLostIsKeptAndIsAGapThoughItWasNotFlushed`, `Blackout.AWriteThatOnlyThePrimaryRemembersIsFoundAndIsAGap`, `Blackout.ALostWriteIsAGapThoughItIsOverwrittenBeforeItIsCompared` |
| No timer ends doubt, and no reader trusts a catalogue over the leader | `Doubt.NoTimerEndsItAndLatestIsTheLastProvenMoment`, `Doubt.AGapThatOnlyTheLeaderKnowsOfStopsOldAndNewReaders` |
| An old disk holds later moments back, and a host that only is unsure takes none back | `Blackout.OnceADiskIsSeenToBeOldNoLaterMomentIsRestoredUntilTheHostHasSpoken`, `Blackout.AHostThatReturnsUnsureTakesBackNoPoint` |
| A slow or lossy node is left, and a busy cluster is not shuffled | `Log.ACopyThatStaysSluggishIsReplaced`, `Log.ANodeThatLosesPacketsIsLeftAndStaysOut`, `Log.CopiesThatAreAllSluggishAreReplacedEverLessOften` |
| Losing more than the copies cover is a gap | `Recovery.TwoWipedDisksAreAGap`, `Recovery.TwoOldDisksAreAGap` |
| A restart of an etcd member changes no membership | `test_no_restart_changes_the_membership`, `test_a_disk_that_is_lost_at_any_step_of_anothers_restart_loses_nothing` |
| An etcd member with an old or empty disk loses no change | `test_each_member_in_turn_loses_its_disk`, `test_an_old_disk_and_a_lagging_member_do_not_outvote_the_only_fresh_one` |
| Two disks never do without a late member by themselves | `test_a_late_members_commit_outlasts_two_disks_that_look_as_after_a_power_cut`, `EtcdRule.NoWaitMakesTwoOfThreeDoWithoutASilentOrFrozenMember` |
| A rotten value in etcd is never used, and its member is mended | `EtcdTest.AValueThatRotsUnderARunningMemberIsReadFromAnother`, `test_a_member_with_a_rotten_key_joins_as_a_new_one` |
| Once a node misses a change of its own in etcd, no node uses that etcd | `test_no_node_uses_an_etcd_that_a_wrong_word_took_back_even_if_others_have_written_since` |
| A log's end that only one copy gave is not exact | `GoneBack.NothingIsExactWhileTheOtherCopyIsSilentAndItsWritesComeBackWithIt`, `GoneBack.ASilentCopyThatReturnsEmptyProvesNothing` |
| After a leader has stood still, nothing is exact until the splitters have vouched | `GoneBack.AfterEveryCopyHasStoodStillNothingIsExactUntilTheSplitterVouches` |
| A failed sync is final | `JournalTest.AFailedSyncIsFinal` |
| Damage is repaired, and never taken for a torn tail | `JournalDamage.InTheMiddleIsNotTakenForATornTail`, `JournalDamage.ElsewhereMakesABrokenLastBatchDamageToo`, `Rules.DamageThatAReadMeetsIsRewritten`, `Recovery.TwoDamagedTailsSettleNothingLaterAndStayRefusedAfterARetirement` |
| A minority of wrong clocks moves no log | `Log.OneWildClockDoesNotMoveTheLog`, `Log.AMinorityOfWrongClocksMovesNoLog` |
| Another node's clock confirms a write's time before it is acknowledged | `Log.ALeaderThatIsPausedWithItsHostAndDiesMislabelsNothing`, `Log.ALeaderThatLeapsAndDiesMislabelsNothing` |
| A time is exact to 3 ms, the clocks' skew and a write's own time in flight. One that a clock speaks against is refused | `Log.ABlackoutAsALeaderWakesWithItsHostLeavesNoWrongTimeExact`, `StoreClock.ThatHadNoSayOnASpellLeavesItsTimesRefused` |
| While the clocks agree, no time is refused | `RightClocks.ALeadersDeathCostsNoTime`, `RightClocks.APlannedMoveCostsNoTime`, `test_kills_and_moves_of_a_leader_under_writes_leave_no_refused_time` |
| Groups are placed by load and moved live | `Balance.UnevenGroupsSpreadOutAndThenStayPut`, `Log.AMoveDelaysWritesBriefly` |
| Writes go on while etcd is down | `test_every_promise_holds_under_faults` |
| A healthy cluster has no failovers | `Log.AHealthyClusterKeepsItsEpoch` |
| A lag that is not known is not shown as zero | `Lag.IsUnknownToANewLeaderThatCannotReachTheStore`, `test_status_and_doctor_tell_what_is_down` |
| A host's reboot needs no rescan | `Crash.UnderLoadHistoryEqualsThePrimaryBeforeItIsServedWithNoGap`, `test_a_power_cut_takes_no_acknowledged_write_and_opens_no_gap` |
| A start writes no primary, and an acknowledged write is durable there | `Crash.ThePrimaryHasEveryAcknowledgedWriteThoughNoneWasFlushed`, `OlderSplitter.APrimaryThatLacksSavedWritesIsRefusedUntilTheyAreRestored` |
| No point lies inside the step with which history follows a crash | `Crash.NoPointIsInsideAStepOfAnySize` |
| A second splitter is fenced or refused | `Fencing.ALiveSplitterIsKeptAndASilentOneIsFenced` |
| A buffer that changes in flight gives equal copies | `test_a_buffer_that_changes_in_flight_is_the_same_on_the_primary_and_in_history` |
| A full journal slows hosts or opens a gap, and never shortens history | `Overload.SlowHoldsALoudGroupAtTheDrainRateAndSparesAQuietOne`, `Gap.CoversFullJournalsAndEndsWhenTheyDrain` |
| A crash while shipping leaves orphans, never holes | `Shipping.TheSuccessorGoesOnAfterACrashAtAnyStep` |
| A new pack is read back before the journals release its writes | `UnsentPack.RefusesAPieceThatReadsBackOtherwise`, `RecipeCheck.TakesOnlyThePiecesOfWhatTheHostWrote` |
| The uplink stays full, oldest writes first | `UplinkQueue.KeepTheLinkFullAndAllNodesAsFarBehind`, `UplinkQueue.GoOnWithoutANodeThatLosesTheStore` |

### Hosts and people

| Rule | Test |
| --- | --- |
| A primary that went back, or that another program wrote, is kept and is a gap | `Proof.APrimaryThatLacksTheLastWriteIsKept`, `Proof.AHostThatWentBackStaysBack`, `Proof.MomentsBeforeAStoppedHostIsRestoredStayPoints`, `Proof.AWriteBesideABusySplitterIsAGapFromThatWrite` |
| What no evidence shows, a comparison finds | `Proof.WhatNoEvidenceShowsAfterABusyCrashTheComparisonFinds`, `Comparison.RunsByItselfOnceTheLastIsAWeekOld` |
| A clone displaces nobody, and a disk that was left behind is refused | `Proof.ACloneDoesNotDisplaceItsOriginalDuringAFailover`, `Lineage.AnOldCloneIsRefusedThoughItsOriginalIsSilent`, `Lineage.ADiskThatWasLeftBehindNeedsConsentEachTime` |
| A host that went back needs consent, also with its memory | `test_a_host_that_went_back_to_a_snapshot_needs_consent_and_then_stays_back`, `ReusedNumbers.HistoryNeverMixesTheTwoLivesOfAHost` |
| A moment that may lack writes is refused or marked, whatever becomes of its host | `Doubt.GivingUpMakesMomentsUnprovenThroughRestartsAndRetirement`, `Doubt.WhatAStoppedHostMayHaveWrittenAloneStaysUnprovenIfItNeverTells` |
| A record that arrives late vouches for nothing that a host wrote alone meanwhile | `LateRecords.ACleanStopVouchesOnlyUntilItWasSent`, `LateRecords.AnotherVolumesStartHidesNoBypass` |
| A rollback is all or nothing | `Rollback.IsWholeOrNotBegunOnEveryHostWhoeverDiesAtAnyStep` |
| A fenced or outrun cluster claims nothing | `Adoption.TheOldClusterCallsNothingShippedOrPinnedFromThenOn`, `Ownership.AClusterThatTheBucketHasOutrunGivesReadersNothingFromItsFirstMoment` |
| Many gaps swallow no pinned bookmark | `OutageMerge.ACollectionMergesGapsAndAPinnedBookmarkBetweenThemStillRestores` |
| `protected` means protected | `test_a_killed_stopped_or_revoked_splitter`, `test_a_failed_verify_shows_until_it_is_repaired`, `test_what_dead_nodes_hide_is_unknown_and_not_none` |
| Replacing a splitter, or ending its protection, fails no request | `test_replacements_under_load`, `Ending.ADeletedGroupLeavesTheDiskNowAndAtEachLaterStart` |

### Volumes and points

| Rule | Test |
| --- | --- |
| Any time or bookmark restores exactly, from the store alone too | `test_200_random_points_under_load_and_store_faults`, `test_a_time_is_never_rounded` |
| Databases recover at any moment | `test_postgresql_recovers_at_random_moments_under_pgbench`, `test_sqlite_on_xfs_recovers_at_random_moments` |
| Resizing or adding a volume keeps history | `Resize.KeepsEarlierPointsInTheirOldShape`, `test_resizing_adding_moving_and_retiring_keep_history` |
| Trimming a whole volume is one record | `FirstCopy.OfAHugeEmptyVolumeIsQuickAndAHugeTrimIsOneRecord` |
| A first copy yields to live writes, and never lands behind one | `FirstCopy.IsThrottledAndDoesNotHoldLiveWritesUp`, `FirstCopy.FillsAThinUplinkWithoutBuildingUpLag`, `FirstCopy.NeverLandsBehindANewerWrite` |
| An idle group restores to a recent time | `test_an_idle_group_restores_to_a_recent_time`, `Shipping.ManyIdleGroupsUploadLittleAndStillMoveOn` |
| A time in the future is refused | `test_points_that_do_not_exist` |
| Only committed points are listed | `Report.WithoutALeaderOnlyShippedMomentsAreListed`, `Shipping.TheSuccessorGoesOnAfterACrashAtAnyStep` |
| A cut-off splitter leaves no moments that look restorable | `Report.ASilentSplitterLeavesNoMomentsThatLookRestorable`, `Gap.UnderRandomFaultsEveryMomentIsExactOrRefused` |
| Damage exits with 6 and leaves no image | `test_a_damaged_pack_exits_with_6_and_leaves_no_image`, `PackReaderTest.DamageToAnyByteIsFound` |
| Dedup stops choosing a damaged block, and later points are healed | `Collection.TheScrubFindsDamageAndDedupStopsChoosingIt`, `Damage.AGroupThatBeginsToLeanOnADamagedPackDuringTheCheckIsNamedToo`, `test_a_damaged_pack_is_named_and_later_points_are_healed` |
| A lost object is stored again from a journal or a node that has it | `test_what_the_journals_or_the_nodes_still_have_is_stored_again`, `test_a_pack_is_stored_again_from_journals_that_have_released_it_and_restarted` |
| A lost timeline object is named, and later points are healed | `test_a_lost_timeline_object_is_named_and_healed_and_can_be_put_back`, `LostTimelineObject.AFreshCheckpointIsRightButForWhatItCallsUnknown` |
| A lost catalogue never makes an older moment the latest | `test_a_lost_catalogue_never_gives_an_older_moment_for_the_latest` |
| A mount outlives its point's retention | `test_a_served_moment_outlives_its_retention` |

### Recovery and a second site

| Rule | Test |
| --- | --- |
| A position gives the same bytes from the journals and the store | `test_a_position_gives_the_same_bytes_from_the_journals_and_from_the_store` |
| `restore --onto` leaves the point, whatever the disk held | `test_a_restore_onto_a_disk_fetches_only_what_differs_and_goes_on_after_a_kill` |
| A fill keeps every acknowledged write, and a clone outlives its source | `test_a_fill_keeps_every_write_through_kills_a_replacement_and_collections`, `test_a_clone_shares_its_sources_packs_and_outlives_it` |
| A `--from` disk gives clients and history its point's bytes, whatever it holds. That holds while its volume goes on alone, unless an operator consents | `WrongDisk.GoingOnAloneLetsNoUncheckedRangeThrough`, `WrongDisk.OneWhoseCheckCannotGoOnIsServedOnlyWithConsent`, `WrongDisk.ItsMomentsStayExactAndARestoreMendsItWithEveryWrite`, `WrongDisk.AWriteThatNeverLandedDoesNotLetItsRangeThrough` |
| A standby hands over one whole moment, and none for a changed disk | `test_kills_never_leave_a_torn_group_beside_collections`, `test_nothing_vouches_for_a_changed_disk` |
| A mirror restores alone, whenever it is killed | `test_a_whole_history_outlives_kills_and_the_first_bucket` |
| A mirror mends its own rot, and renews its own locks | `Mirror.MendsRotInItsOwnPacksOrFailsUntilItCan`, `test_a_mirror_renews_its_own_locks_and_frees_its_garbage` |
| After the loss of etcd, `adopt` asks before it does without silent nodes' writes | `InheritedTail.IsNotDroppedWhileItsNodesAreDown` |
| `recover --test` changes nothing | `test_a_test_changes_neither_production_nor_the_standby` |
| A bypass tears no group, and becomes a gap | `test_with_the_cluster_down_it_frees_each_group_that_cannot_tear`, `test_a_cluster_that_is_cut_off_serves_a_whole_group_and_then_records_the_gap` |
| `apply` shortens no retention without consent | `test_nothing_changes_while_a_loss_of_history_lacks_consent` |

### Garbage collection

| Rule | Test |
| --- | --- |
| A dedup hit on a doomed pack is stored again | `Collection.ADedupHitOnADoomedPackSurvivesAtEveryStep`, `Collection.ACommitThatWasCheckedBeforeTheSweepFailsAndItsDataIsStoredAgain` |
| A suspended writer is fenced | `Collection.APausedWriterCannotCommitItsSweptPacks`, `Collection.ACommitOfARetiredWriterFailsAndItsNodeShipsOnUnderAnother` |
| A failed or stale listing costs nothing | `Collection.TrustsNoListing`, `Collection.AnOldVersionOfAPackStaysIfTheNewOneIsLost` |
| A late PUT or DELETE harms nothing | `SeriesTest.VersionsThatLandLateHideNothingEvenIfAnyOneObjectIsLost`; the simulator fails if a pack's key is used twice |
| A clock that jumps forward expires nothing | `Collection.AClockThatJumpsForwardExpiresNothing` |
| A lost object neither stops collection nor costs a readable byte | `Damage.ALostPackHoldsWhatIsOlderUntilItIsBackOrUnneededOrGivenUp`, `LostTimelineObject.AWalkNamesAllThatCanBeReachedAndEveryMomentThatCannot` |
| Thinning keeps a whole point beside one that it finds rotten | `Damage.APeriodKeepsAWholePointThoughAPackHasRottedUnseen` |
| Bases of deltas stay | `Collection.KeepsTheBasesOfDeltasAndLittleElse` |
| A wrong count or a lost ledger costs only space | `Ledger.AWrongCountCostsOnlySpace`, `Ledger.AnyOfItsObjectsMayBeLostOrDamaged` |

### The store

| Rule | Test |
| --- | --- |
| Throttling, 5xx, 409, errors inside a 200 and short bodies are retried, within one budget | `S3QuirksTest.RetriesEveryPassingFault`, `S3QuirksTest.AnOutageDrawsFewRetries` |
| Batched deletes fail key by key; listings come in pages | `S3QuirksTest.DeletesAgainOnlyTheKeysThatFailed`, `S3ListingTest.ListsAndRemovesMoreThanOnePage` |
| A 403 is not "absent" | `S3QuirksTest.OnlyNoSuchKeyMeansAbsent` |
| Nothing right depends on listings or conditional writes | `SeriesTest.FindsTheNewestInAFewRoundTripsWhenListingsShowNothing`; the lab's store refuses conditional writes |
| A store that keeps versions still frees space | `S3QuirksTest.FreesTheVersionsThatADeleteOnlyHides` |
| With Object Lock, the nodes' keys cannot erase history | `test_history_outlives_a_thief_past_the_first_lock_and_is_adopted`, `LockTest.WhatIsNeededAlwaysHasHalfAPeriodLeftAndGarbageGoesAfterOne`, `LockTest.WhatAThiefHidesOrOverwritesUnnoticedStaysLocked` |
| A bucket that was put back is noticed while it keeps the later versions | `HiddenHistory.ABucketThatWasPutBackDoesNotPassForWhole` |
| The bucket is encrypted, and a host gets only its own volumes | `test_the_bucket_is_encrypted`, `test_a_host_cannot_administer`, `test_a_host_cannot_take_another_hosts_volume` |
| A revoked node is shut out of etcd, also on its open connections | `test_a_revoked_nodes_open_connections_to_etcd_end_though_a_companion_is_paused` |
