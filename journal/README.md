# The journal

Each file here tells of one design decision or one bug: what was tried, what was measured, and why it ended as it did. An entry describes its own time, and [the manual](../docs/design.md) the present.

## Designs

| On | Entries |
| --- | --- |
| Primaries and hosts | [never-roll-forward](never-roll-forward.md), [which-disk](which-disk.md), [adding-volumes](adding-volumes.md), [running-guests](running-guests.md), [hooks](hooks.md), [proving-the-primary](proving-the-primary.md), [comparison](comparison.md), [doubt](doubt.md), [rollback](rollback.md), [splitter-pipeline](splitter-pipeline.md), [splitter-copies-and-gaps](splitter-copies-and-gaps.md), [replacing-a-splitter](replacing-a-splitter.md), [nbd-front-end](nbd-front-end.md), [kernel-device](kernel-device.md), [write-intents](write-intents.md), [first-write](first-write.md), [bypass](bypass.md), [change-of-origin](change-of-origin.md), [proving-a-half-filled-disk](proving-a-half-filled-disk.md), [checked-reads](checked-reads.md) |
| Logs and time | [hash-chain](hash-chain.md), [strays](strays.md), [etcds-note](etcds-note.md), [position-jumps](position-jumps.md), [clock-readings](clock-readings.md), [confirmed-labels](confirmed-labels.md), [unconfirmed-times](unconfirmed-times.md), [evidence-against-labels](evidence-against-labels.md), [failover-storm](failover-storm.md), [log-recovery](log-recovery.md), [journal-layout](journal-layout.md), [placement](placement.md), [slowing-hosts](slowing-hosts.md), [failover-time](failover-time.md), [failover-under-load](failover-under-load.md), [many-gaps-and-wrong-clocks](many-gaps-and-wrong-clocks.md), [grey-failures](grey-failures.md), [copysets](copysets.md), [many-failovers-at-once](many-failovers-at-once.md), [failover-without-etcd](failover-without-etcd.md), [journals-fill-together](journals-fill-together.md) |
| etcd and upgrades | [etcd-barrier](etcd-barrier.md), [etcd-stalest-stays-out](etcd-stalest-stays-out.md), [upgrade-without-a-stop](upgrade-without-a-stop.md), [stored-layouts](stored-layouts.md), [store-and-etcd-clients](store-and-etcd-clients.md), [real-networks](real-networks.md), [upgrade-witness](upgrade-witness.md), [etcd-voters](etcd-voters.md), [etcd-damage](etcd-damage.md) |
| The bucket | [mirror](mirror.md), [whose-bucket](whose-bucket.md), [roll-call](roll-call.md), [which-bucket-is-ours](which-bucket-is-ours.md), [finding-the-catalogue](finding-the-catalogue.md), [commits](commits.md), [timelines](timelines.md), [object-lock](object-lock.md), [pacing-the-uplink](pacing-the-uplink.md), [shipper-reads](shipper-reads.md), [shipping-through-failovers](shipping-through-failovers.md), [joining-a-mirror](joining-a-mirror.md), [mirror-proof](mirror-proof.md), [store-answers](store-answers.md), [store-dialects](store-dialects.md), [long-uploads](long-uploads.md), [refused-keys](refused-keys.md), [reading-back](reading-back.md) |
| Collection | [calendar-retention](calendar-retention.md), [condemning](condemning.md), [the-ledger](the-ledger.md), [healing](healing.md), [half-dead-packs](half-dead-packs.md), [dead-bases](dead-bases.md), [background-reads](background-reads.md), [upkeep](upkeep.md), [scrub-pass](scrub-pass.md), [upkeep-on-every-node](upkeep-on-every-node.md), [thinning-once-a-day](thinning-once-a-day.md) |
| Reduction | [burst-benchmark](burst-benchmark.md), [ratio-at-speed](ratio-at-speed.md), [small-caches](small-caches.md), [unfolding-speed](unfolding-speed.md), [first-copy](first-copy.md), [shedding-groups](shedding-groups.md), [reduction](reduction.md), [lanes-share-one-cache](lanes-share-one-cache.md), [effort](effort.md), [folds](folds.md), [disk-cache](disk-cache.md), [bases-for-data-larger-than-flash](bases-for-data-larger-than-flash.md), [index](index.md), [strips](strips.md), [text-codec](text-codec.md) |
| Getting data back | [getting-data-back](getting-data-back.md), [linear-recovery](linear-recovery.md), [cold-reads](cold-reads.md), [many-groups](many-groups.md), [suspected-encryption](suspected-encryption.md), [restoring-what-differs](restoring-what-differs.md), [waiting-for-the-store](waiting-for-the-store.md), [standby](standby.md), [recovery-plans](recovery-plans.md), [second-runs](second-runs.md), [exact-or-refused](exact-or-refused.md) |
| Speed | [where-the-time-goes](where-the-time-goes.md), [write-path-floor](write-path-floor.md), [nothing-in-the-loops-way](nothing-in-the-loops-way.md), [burst-roofline](burst-roofline.md), [stress-of-0.5.0](stress-of-0.5.0.md), [reading-bookmarks](reading-bookmarks.md), [idle-logs](idle-logs.md), [primary-beside-the-journals](primary-beside-the-journals.md), [commit-roofline](commit-roofline.md), [baseline](baseline.md), [write-path](write-path.md), [data-plane](data-plane.md), [write-path-across-machines](write-path-across-machines.md), [cost-of-a-write](cost-of-a-write.md), [tail-latency](tail-latency.md), [cost-of-correctness](cost-of-correctness.md), [scale](scale.md), [work-for-each-node](work-for-each-node.md), [coroutines](coroutines.md), [past runs in full](figures/README.md) |
| Operating | [one-package](one-package.md), [rights-by-group](rights-by-group.md), [certificates-ends](certificates-ends.md), [invitations](invitations.md), [three-words](three-words.md), [every-feature](every-feature.md), [groups-file](groups-file.md), [control-plane](control-plane.md), [console](console.md), [what-needs-attention](what-needs-attention.md), [protection-report](protection-report.md), [first-use](first-use.md) |
| Testing | [targets](targets.md), [simulator](simulator.md), [ci](ci.md), [build-time](build-time.md), [the-judge](the-judge.md), [judges](judges.md), [second-checker](second-checker.md), [loosened-tests](loosened-tests.md), [leads](leads.md), [failing-seeds](failing-seeds.md), [added-volumes-etcd-and-signatures](testers/added-volumes-etcd-and-signatures.md), [rights-and-jobs](testers/rights-and-jobs.md) |
| Rare cases and constants, by page of the manual | [clients](details/clients.md), [design-bypass](details/design-bypass.md), [design-clients](details/design-clients.md), [design-collection](details/design-collection.md), [design-folds](details/design-folds.md), [design-history](details/design-history.md), [design-locks](details/design-locks.md), [design-log](details/design-log.md), [design-nbd](details/design-nbd.md), [design-origins](details/design-origins.md), [design-placement](details/design-placement.md), [design-reduction](details/design-reduction.md), [design-shipping](details/design-shipping.md), [design-splitter](details/design-splitter.md), [design-standby](details/design-standby.md), [design-strays](details/design-strays.md), [design-time](details/design-time.md), [design-upgrade](details/design-upgrade.md), [disaster](details/disaster.md), [failures](details/failures.md), [first-write](details/first-write.md), [hosts-edge-cases](details/hosts-edge-cases.md), [hosts](details/hosts.md), [last-good-moment](details/last-good-moment.md), [mirror](details/mirror.md), [object-lock](details/object-lock.md), [operate](details/operate.md), [overload](details/overload.md), [plans](details/plans.md), [primaries](details/primaries.md), [recover-edge-cases](details/recover-edge-cases.md), [recover](details/recover.md), [rescue](details/rescue.md), [retention](details/retention.md), [security](details/security.md), [standby](details/standby.md), [upgrade](details/upgrade.md), [upkeep](details/upkeep.md), [vms](details/vms.md), [cli](details/cli.md), [deploy](details/deploy.md), [design-control](details/design-control.md), [design-write-path](details/design-write-path.md), [glossary](details/glossary.md), [limits](details/limits.md), [networks](details/networks.md), [promises](details/promises.md), [rights](details/rights.md), [sizing](details/sizing.md), [testing](details/testing.md), [webhook](details/webhook.md) |
| Designs that were replaced | [rolling-forward](rolling-forward.md), [splitter-trust](splitter-trust.md), [etcd-rejoin](etcd-rejoin.md) |

## Bugs

[The known issues](../docs/known-issues.md) say how to avoid what is open. Their counts differ from these, since a row there may join several entries.

| Kind | Open | Fixed in part | Fixed but for a limit | Fixed |
| --- | --- | --- | --- | --- |
| [Lost data](#lost-data) | 1 | 10 | 5 | 172 |
| [Wrong answers](#wrong-answers) | 2 | 8 | 11 | 169 |
| [Access](#access) | 1 | 11 | 0 | 38 |
| [Hangs and outages](#hangs-and-outages) | 15 | 18 | 4 | 163 |
| [The rest](#the-rest) | 19 | 8 | 2 | 117 |

## Lost data

| Bug | State |
| --- | --- |
| [dead-tcp-client-overwrites-a-later-write](bugs/dead-tcp-client-overwrites-a-later-write.md) | Fixed |
| [etcd-start-miscounts-a-changing-member](bugs/etcd-start-miscounts-a-changing-member.md) | Fixed |
| [lost-journals-take-shipped-writes](bugs/lost-journals-take-shipped-writes.md) | Fixed |
| [one-lost-record-drops-all-later-ones](bugs/one-lost-record-drops-all-later-ones.md) | Fixed |
| [saved-writes-in-a-copy-have-no-point](bugs/saved-writes-in-a-copy-have-no-point.md) | Fixed |
| [adoption-drops-what-absent-nodes-hold](bugs/adoption-drops-what-absent-nodes-hold.md) | Fixed |
| [backdated-markers-defeat-as-of](bugs/backdated-markers-defeat-as-of.md) | [Fixed in part](../docs/known-issues.md#access) |
| [backdated-versions-defeat-as-of](bugs/backdated-versions-defeat-as-of.md) | [Fixed in part](../docs/known-issues.md#lost-data) |
| [base-whose-check-fails-counts-as-seen](bugs/base-whose-check-fails-counts-as-seen.md) | [Fixed in part](../docs/known-issues.md#lost-data) |
| [etcd-loss-discards-sound-journals](bugs/etcd-loss-discards-sound-journals.md) | Fixed |
| [etcd-override-is-unchecked](bugs/etcd-override-is-unchecked.md) | Fixed |
| [etcd-override-is-unchecked-without-the-node](bugs/etcd-override-is-unchecked-without-the-node.md) | [Fixed in part](../docs/known-issues.md#lost-data) |
| [every-copy-reverted-is-called-exact](bugs/every-copy-reverted-is-called-exact.md) | [Fixed in part](../docs/known-issues.md#lost-data) |
| [fill-overwrites-what-it-cannot-tell](bugs/fill-overwrites-what-it-cannot-tell.md) | [Fixed but for a limit](../docs/limits.md) |
| [mirror-cannot-take-over-a-lost-bucket](bugs/mirror-cannot-take-over-a-lost-bucket.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [mirror-follows-a-shortened-retention](bugs/mirror-follows-a-shortened-retention.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [mirrors-kept-moments-are-hard-to-reach](bugs/mirrors-kept-moments-are-hard-to-reach.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [new-writes-lean-on-a-rotten-base](bugs/new-writes-lean-on-a-rotten-base.md) | [Fixed in part](../docs/known-issues.md#lost-data) |
| [node-reverted-with-its-memory-cuts-the-log-short](bugs/node-reverted-with-its-memory-cuts-the-log-short.md) | Fixed |
| [salvage-drops-more-than-listed](bugs/salvage-drops-more-than-listed.md) | Fixed |
| [standby-overwrites-a-retired-volumes-image](bugs/standby-overwrites-a-retired-volumes-image.md) | Fixed |
| [standby-overwrites-a-shared-disk](bugs/standby-overwrites-a-shared-disk.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [standby-overwrites-unseen-writes](bugs/standby-overwrites-unseen-writes.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [start-over-discards-unshipped-writes](bugs/start-over-discards-unshipped-writes.md) | Fixed |
| [store-without-its-disk-fails-a-sound-check](bugs/store-without-its-disk-fails-a-sound-check.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [mend-spoils-points-though-the-object-returns](bugs/mend-spoils-points-though-the-object-returns.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [old-journal-opens-a-false-gap-after-adopt](bugs/old-journal-opens-a-false-gap-after-adopt.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [abandoned-fill-overwrites-the-disks-new-data](bugs/abandoned-fill-overwrites-the-disks-new-data.md) | Fixed |
| [absent-base-loses-its-bases](bugs/absent-base-loses-its-bases.md) | Fixed |
| [added-volume-hides-saved-writes](bugs/added-volume-hides-saved-writes.md) | Fixed |
| [address-of-dead-node-reused](bugs/address-of-dead-node-reused.md) | Fixed |
| [adopt-as-of-destroys-plain-bucket](bugs/adopt-as-of-destroys-plain-bucket.md) | Fixed |
| [adopt-as-of-takes-older-history](bugs/adopt-as-of-takes-older-history.md) | Fixed |
| [adopt-drops-group-whose-catalogues-are-away](bugs/adopt-drops-group-whose-catalogues-are-away.md) | Fixed |
| [adopt-drops-the-journals-of-stopped-nodes](bugs/adopt-drops-the-journals-of-stopped-nodes.md) | Fixed |
| [adopt-leaves-out-a-group-that-only-journals-have](bugs/adopt-leaves-out-a-group-that-only-journals-have.md) | Fixed |
| [adopter-deletes-a-kept-version-of-a-pack](bugs/adopter-deletes-a-kept-version-of-a-pack.md) | Fixed |
| [adoption-rolls-a-standby-back-with-the-bucket](bugs/adoption-rolls-a-standby-back-with-the-bucket.md) | Fixed |
| [advice-after-an-older-crash-wipes-writes](bugs/advice-after-an-older-crash-wipes-writes.md) | Fixed |
| [alarm-pin-expires-while-off](bugs/alarm-pin-expires-while-off.md) | Fixed |
| [alarm-pins-a-moment-that-has-expired](bugs/alarm-pins-a-moment-that-has-expired.md) | Fixed |
| [attach-of-a-past-moment-takes-the-live-device](bugs/attach-of-a-past-moment-takes-the-live-device.md) | Fixed |
| [bisect-begun-without-etcd-loses-its-range](bugs/bisect-begun-without-etcd-loses-its-range.md) | Fixed |
| [busy-device-that-fails-a-sync-loses-saved-writes](bugs/busy-device-that-fails-a-sync-loses-saved-writes.md) | Fixed |
| [chain-of-folds-outgrows-a-rebuild](bugs/chain-of-folds-outgrows-a-rebuild.md) | Fixed |
| [client-slips-into-a-rollback](bugs/client-slips-into-a-rollback.md) | Fixed |
| [clock-step-loses-a-periods-point](bugs/clock-step-loses-a-periods-point.md) | Fixed |
| [clock-step-strands-a-fill](bugs/clock-step-strands-a-fill.md) | Fixed |
| [collection-deletes-what-a-resumed-download-needs](bugs/collection-deletes-what-a-resumed-download-needs.md) | Fixed |
| [copies-stay-in-one-rack](bugs/copies-stay-in-one-rack.md) | Fixed |
| [crash-in-a-resize-hides-a-direct-write](bugs/crash-in-a-resize-hides-a-direct-write.md) | Fixed |
| [dd-after-rewritten-pages-is-rolled-forward-over](bugs/dd-after-rewritten-pages-is-rolled-forward-over.md) | Fixed |
| [dead-clients-late-proof-lands-over-a-standbys](bugs/dead-clients-late-proof-lands-over-a-standbys.md) | Fixed |
| [dead-clients-write-lands-over-a-later-one](bugs/dead-clients-write-lands-over-a-later-one.md) | Fixed |
| [dead-clients-write-lands-over-a-standbys-in-a-fill](bugs/dead-clients-write-lands-over-a-standbys-in-a-fill.md) | Fixed |
| [dead-tcp-clients-write-lands-over-a-standbys](bugs/dead-tcp-clients-write-lands-over-a-standbys.md) | Fixed |
| [default-export-becomes-another-volume](bugs/default-export-becomes-another-volume.md) | Fixed |
| [delayed-standby-goes-back-to-an-old-pin](bugs/delayed-standby-goes-back-to-an-old-pin.md) | Fixed |
| [deleted-clones-fill-overwrites-a-reused-disk](bugs/deleted-clones-fill-overwrites-a-reused-disk.md) | Fixed |
| [deletion-during-a-rollback-leaves-half-a-disk](bugs/deletion-during-a-rollback-leaves-half-a-disk.md) | Fixed |
| [deletion-ends-a-running-restore](bugs/deletion-ends-a-running-restore.md) | Fixed |
| [denied-pack-is-never-named-or-healed](bugs/denied-pack-is-never-named-or-healed.md) | Fixed |
| [device-put-back-with-dd-is-rolled-forward-over](bugs/device-put-back-with-dd-is-rolled-forward-over.md) | Fixed |
| [disk-that-wrote-alone-is-called-stale](bugs/disk-that-wrote-alone-is-called-stale.md) | Fixed |
| [etcd-recovery-takes-an-added-volume-away](bugs/etcd-recovery-takes-an-added-volume-away.md) | Fixed |
| [failed-hollowing-bars-the-upload-cache](bugs/failed-hollowing-bars-the-upload-cache.md) | Fixed |
| [failed-state-disk-drops-saved-writes](bugs/failed-state-disk-drops-saved-writes.md) | Fixed |
| [failed-write-back-is-taken-for-an-outside-write](bugs/failed-write-back-is-taken-for-an-outside-write.md) | Fixed |
| [failover-during-an-added-volumes-first-copy](bugs/failover-during-an-added-volumes-first-copy.md) | Fixed |
| [fill-from-latest-drops-saved-writes-in-silence](bugs/fill-from-latest-drops-saved-writes-in-silence.md) | Fixed |
| [fill-is-stranded-by-a-handover](bugs/fill-is-stranded-by-a-handover.md) | Fixed |
| [fill-overwrites-an-acknowledged-write](bugs/fill-overwrites-an-acknowledged-write.md) | Fixed |
| [fill-takes-the-old-disk-for-its-target](bugs/fill-takes-the-old-disk-for-its-target.md) | Fixed |
| [fill-trusts-its-state-folder](bugs/fill-trusts-its-state-folder.md) | Fixed |
| [fill-undoes-writes-of-a-client-that-reconnects](bugs/fill-undoes-writes-of-a-client-that-reconnects.md) | Fixed |
| [finer-tier-drops-the-oldest-point-unasked](bugs/finer-tier-drops-the-oldest-point-unasked.md) | Fixed |
| [finished-fill-cuts-a-grown-volume](bugs/finished-fill-cuts-a-grown-volume.md) | Fixed |
| [gc-deletes-a-base-of-a-new-commit](bugs/gc-deletes-a-base-of-a-new-commit.md) | Fixed |
| [gc-takes-a-pinned-bookmark-behind-an-absent-segment](bugs/gc-takes-a-pinned-bookmark-behind-an-absent-segment.md) | Fixed |
| [grown-device-is-not-rolled-forward](bugs/grown-device-is-not-rolled-forward.md) | Fixed |
| [grown-device-strands-a-clone](bugs/grown-device-strands-a-clone.md) | Fixed |
| [half-added-etcd-member-lets-two-stale-disks-start](bugs/half-added-etcd-member-lets-two-stale-disks-start.md) | Fixed |
| [harmless-rot-hides-a-packs-later-loss](bugs/harmless-rot-hides-a-packs-later-loss.md) | Fixed |
| [history-is-left-unlocked-after-a-move-to-the-mirror](bugs/history-is-left-unlocked-after-a-move-to-the-mirror.md) | Fixed |
| [hold-ends-and-gc-deletes-a-needed-base](bugs/hold-ends-and-gc-deletes-a-needed-base.md) | Fixed |
| [hollowed-pack-goes-to-an-empty-store](bugs/hollowed-pack-goes-to-an-empty-store.md) | Fixed |
| [idle-volume-cuts-saved-writes-off-latest](bugs/idle-volume-cuts-saved-writes-off-latest.md) | Fixed |
| [interrupted-move-leaves-new-points-spoiled](bugs/interrupted-move-leaves-new-points-spoiled.md) | Fixed |
| [interrupted-unpin-undoes-an-operators-pin](bugs/interrupted-unpin-undoes-an-operators-pin.md) | Fixed |
| [io-error-is-taken-for-loss](bugs/io-error-is-taken-for-loss.md) | Fixed |
| [late-adopt-as-of-hides-new-history](bugs/late-adopt-as-of-hides-new-history.md) | Fixed |
| [late-etcd-member-loses-saved-writes](bugs/late-etcd-member-loses-saved-writes.md) | Fixed |
| [locks-on-seaweedfs-keep-no-past](bugs/locks-on-seaweedfs-keep-no-past.md) | Fixed |
| [long-fill-goes-on-over-a-target-that-lost-writes](bugs/long-fill-goes-on-over-a-target-that-lost-writes.md) | Fixed |
| [longer-delay-does-not-keep-a-mirrors-dropped-moments](bugs/longer-delay-does-not-keep-a-mirrors-dropped-moments.md) | Fixed |
| [longer-keep-all-drops-thinned-points](bugs/longer-keep-all-drops-thinned-points.md) | Fixed |
| [longer-retention-is-lost-with-the-site](bugs/longer-retention-is-lost-with-the-site.md) | Fixed |
| [lost-segment-reaches-back-to-a-checkpoint](bugs/lost-segment-reaches-back-to-a-checkpoint.md) | Fixed |
| [lost-state-directory-drops-saved-writes](bugs/lost-state-directory-drops-saved-writes.md) | Fixed |
| [lost-write-on-a-known-page-stops-the-roll-forward](bugs/lost-write-on-a-known-page-stops-the-roll-forward.md) | Fixed |
| [maintenance-page-is-taken-for-an-upload](bugs/maintenance-page-is-taken-for-an-upload.md) | Fixed |
| [mirror-drops-a-recovered-group-at-its-next-deletion](bugs/mirror-drops-a-recovered-group-at-its-next-deletion.md) | Fixed |
| [mirror-neither-scrubs-nor-locks](bugs/mirror-neither-scrubs-nor-locks.md) | Fixed |
| [mirror-spoils-the-points-that-adopt-as-of-brings-back](bugs/mirror-spoils-the-points-that-adopt-as-of-brings-back.md) | Fixed |
| [mount-replays-the-live-journal](bugs/mount-replays-the-live-journal.md) | Fixed |
| [move-during-a-check-voids-history](bugs/move-during-a-check-voids-history.md) | Fixed |
| [move-in-a-gap-group-voids-the-groups-history](bugs/move-in-a-gap-group-voids-the-groups-history.md) | Fixed |
| [new-cluster-collects-an-unlabelled-bucket](bugs/new-cluster-collects-an-unlabelled-bucket.md) | Fixed |
| [ninth-change-of-a-primary-drops-a-pin](bugs/ninth-change-of-a-primary-drops-a-pin.md) | Fixed |
| [ninth-change-of-a-primary-ends-the-eighths-pin](bugs/ninth-change-of-a-primary-ends-the-eighths-pin.md) | Fixed |
| [node-left-on-the-old-release-erases-bookmarks](bugs/node-left-on-the-old-release-erases-bookmarks.md) | Fixed |
| [node-reverted-with-its-memory-overwrites-packs](bugs/node-reverted-with-its-memory-overwrites-packs.md) | Fixed |
| [old-bypass-voids-another-hosts-points-at-failback](bugs/old-bypass-voids-another-hosts-points-at-failback.md) | Fixed |
| [old-lost-packs-take-every-turn-to-rebuild](bugs/old-lost-packs-take-every-turn-to-rebuild.md) | Fixed |
| [old-nodes-join-a-cluster-that-never-listed-them](bugs/old-nodes-join-a-cluster-that-never-listed-them.md) | Fixed |
| [one-etcd-disk-lost-in-a-restart-loses-etcd](bugs/one-etcd-disk-lost-in-a-restart-loses-etcd.md) | Fixed |
| [one-node-ships-to-the-old-bucket](bugs/one-node-ships-to-the-old-bucket.md) | Fixed |
| [one-object-named-packs-ends-the-locks](bugs/one-object-named-packs-ends-the-locks.md) | Fixed |
| [one-old-lost-pack-bars-rebuilding-folds](bugs/one-old-lost-pack-bars-rebuilding-folds.md) | Fixed |
| [onto-asks-before-it-warns](bugs/onto-asks-before-it-warns.md) | Fixed |
| [other-stores-answers-are-misread](bugs/other-stores-answers-are-misread.md) | Fixed |
| [pack-that-comes-back-does-not-serve-its-text](bugs/pack-that-comes-back-does-not-serve-its-text.md) | Fixed |
| [pack-with-gzip-is-not-rebuilt](bugs/pack-with-gzip-is-not-rebuilt.md) | Fixed |
| [paused-etcd-member-needs-no-witness](bugs/paused-etcd-member-needs-no-witness.md) | Fixed |
| [paused-node-replays-an-old-command](bugs/paused-node-replays-an-old-command.md) | Fixed |
| [pinned-way-back-was-already-thinned](bugs/pinned-way-back-was-already-thinned.md) | Fixed |
| [power-cut-in-first-copy-loses-saved-writes](bugs/power-cut-in-first-copy-loses-saved-writes.md) | Fixed |
| [reader-beside-a-device-undoes-writes](bugs/reader-beside-a-device-undoes-writes.md) | Fixed |
| [readers-that-start-together-lose-their-moments](bugs/readers-that-start-together-lose-their-moments.md) | Fixed |
| [rebuild-deletes-a-sound-pack-that-the-store-withheld](bugs/rebuild-deletes-a-sound-pack-that-the-store-withheld.md) | Fixed |
| [rebuild-needs-writes-that-no-journal-has](bugs/rebuild-needs-writes-that-no-journal-has.md) | Fixed |
| [rebuild-replaces-sound-pack-with-misfit](bugs/rebuild-replaces-sound-pack-with-misfit.md) | Fixed |
| [rebuilt-pack-goes-to-an-empty-store](bugs/rebuilt-pack-goes-to-an-empty-store.md) | Fixed |
| [refused-fill-unpins-the-running-fills-point](bugs/refused-fill-unpins-the-running-fills-point.md) | Fixed |
| [refused-list-of-points-is-made-again](bugs/refused-list-of-points-is-made-again.md) | Fixed |
| [refused-list-of-points-is-not-stored-again](bugs/refused-list-of-points-is-not-stored-again.md) | Fixed |
| [refused-pack-is-never-copied-again](bugs/refused-pack-is-never-copied-again.md) | Fixed |
| [refused-pack-is-not-rebuilt](bugs/refused-pack-is-not-rebuilt.md) | Fixed |
| [refused-resize-blinds-the-next-start](bugs/refused-resize-blinds-the-next-start.md) | Fixed |
| [refused-segment-is-never-mended](bugs/refused-segment-is-never-mended.md) | Fixed |
| [rejecting-firewall-fools-the-barrier](bugs/rejecting-firewall-fools-the-barrier.md) | Fixed |
| [relisted-points-drop-pinned-bookmark](bugs/relisted-points-drop-pinned-bookmark.md) | Fixed |
| [remounted-primary-loses-saved-writes-while-the-store-is-down](bugs/remounted-primary-loses-saved-writes-while-the-store-is-down.md) | Fixed |
| [renewing-a-lock-hides-the-past](bugs/renewing-a-lock-hides-the-past.md) | Fixed |
| [repeated-adopt-drops-silent-nodes-writes](bugs/repeated-adopt-drops-silent-nodes-writes.md) | Fixed |
| [replaced-primary-is-only-a-log-line](bugs/replaced-primary-is-only-a-log-line.md) | Fixed |
| [resize-zeroes-a-grown-device-unasked](bugs/resize-zeroes-a-grown-device-unasked.md) | Fixed |
| [restart-forgets-damage-that-the-scrub-found](bugs/restart-forgets-damage-that-the-scrub-found.md) | Fixed |
| [restart-of-nodes-hides-a-direct-write](bugs/restart-of-nodes-hides-a-direct-write.md) | Fixed |
| [restoring-a-host-voids-a-pinned-bookmark](bugs/restoring-a-host-voids-a-pinned-bookmark.md) | Fixed |
| [resume-forgets-a-start-once-the-splitters-service-restarts](bugs/resume-forgets-a-start-once-the-splitters-service-restarts.md) | Fixed |
| [resume-starts-a-running-application-again](bugs/resume-starts-a-running-application-again.md) | Fixed |
| [retention-thins-a-silent-volumes-last-exact-moment](bugs/retention-thins-a-silent-volumes-last-exact-moment.md) | Fixed |
| [retire-in-a-gap-group-drops-the-last-writes](bugs/retire-in-a-gap-group-drops-the-last-writes.md) | Fixed |
| [retire-voids-other-hosts-shipped-writes](bugs/retire-voids-other-hosts-shipped-writes.md) | Fixed |
| [retiring-a-volume-drops-its-pinned-way-back](bugs/retiring-a-volume-drops-its-pinned-way-back.md) | Fixed |
| [reverted-node-reuses-shipped-positions](bugs/reverted-node-reuses-shipped-positions.md) | Fixed |
| [roll-forward-over-a-direct-write](bugs/roll-forward-over-a-direct-write.md) | Fixed |
| [rollback-beside-a-stopped-added-volume-loses-its-undo](bugs/rollback-beside-a-stopped-added-volume-loses-its-undo.md) | Fixed |
| [rollback-during-a-check-is-wrong-and-cannot-be-undone](bugs/rollback-during-a-check-is-wrong-and-cannot-be-undone.md) | Fixed |
| [rollback-loses-its-target-at-its-question](bugs/rollback-loses-its-target-at-its-question.md) | Fixed |
| [rollback-over-damaged-history-cannot-be-undone](bugs/rollback-over-damaged-history-cannot-be-undone.md) | Fixed |
| [roster-makes-an-empty-bucket-pass-for-ours](bugs/roster-makes-an-empty-bucket-pass-for-ours.md) | Fixed |
| [scrub-chases-a-busy-node-for-ever](bugs/scrub-chases-a-busy-node-for-ever.md) | Fixed |
| [scrub-counts-packs-that-it-never-read](bugs/scrub-counts-packs-that-it-never-read.md) | Fixed |
| [shrink-beside-a-stopped-gap-host](bugs/shrink-beside-a-stopped-gap-host.md) | Fixed |
| [shrink-does-not-wait-for-a-comparison](bugs/shrink-does-not-wait-for-a-comparison.md) | Fixed |
| [shrink-in-a-gap-cuts-what-no-point-has](bugs/shrink-in-a-gap-cuts-what-no-point-has.md) | Fixed |
| [shrink-over-damaged-history-cuts-the-only-copy](bugs/shrink-over-damaged-history-cuts-the-only-copy.md) | Fixed |
| [standby-overwrites-a-disk-it-once-began-to-fill](bugs/standby-overwrites-a-disk-it-once-began-to-fill.md) | Fixed |
| [start-over-discards-a-busy-groups-history](bugs/start-over-discards-a-busy-groups-history.md) | Fixed |
| [start-over-drops-writes-of-a-host-that-is-off](bugs/start-over-drops-writes-of-a-host-that-is-off.md) | Fixed |
| [store-without-multipart-ships-to-the-wrong-disk](bugs/store-without-multipart-ships-to-the-wrong-disk.md) | Fixed |
| [switch-to-gap-lets-a-snapshot-void-points](bugs/switch-to-gap-lets-a-snapshot-void-points.md) | Fixed |
| [thinning-keeps-a-spoiled-point-and-drops-whole-ones](bugs/thinning-keeps-a-spoiled-point-and-drops-whole-ones.md) | Fixed |
| [twice-healed-pack-loses-an-older-version](bugs/twice-healed-pack-loses-an-older-version.md) | Fixed |
| [two-rotten-records-lose-writes-that-a-copy-has](bugs/two-rotten-records-lose-writes-that-a-copy-has.md) | Fixed |
| [unpin-in-a-script-drops-the-point](bugs/unpin-in-a-script-drops-the-point.md) | Fixed |
| [unwritten-fill-overwrites-another-disk](bugs/unwritten-fill-overwrites-another-disk.md) | Fixed |
| [wait-filled-passes-before-a-clones-device-has-begun](bugs/wait-filled-passes-before-a-clones-device-has-begun.md) | Fixed |
| [writes-shipped-to-a-briefly-empty-store-are-lost](bugs/writes-shipped-to-a-briefly-empty-store-are-lost.md) | Fixed |
| [wrong-clock-ends-the-pin-on-a-way-back](bugs/wrong-clock-ends-the-pin-on-a-way-back.md) | Fixed |
| [zeroed-range-comes-back-on-a-device](bugs/zeroed-range-comes-back-on-a-device.md) | Fixed |
| [fast-leaders-lost-write-is-no-stray](bugs/fast-leaders-lost-write-is-no-stray.md) | Fixed |
| [months-are-taken-for-minutes](bugs/months-are-taken-for-minutes.md) | Fixed |
| [thinning-drops-every-frozen-bookmark](bugs/thinning-drops-every-frozen-bookmark.md) | Fixed |
| [stale-job-stores-a-version-twice](bugs/stale-job-stores-a-version-twice.md) | Fixed |
| [unlisted-object-that-is-written-over-loses-its-lock](bugs/unlisted-object-that-is-written-over-loses-its-lock.md) | [Open](../docs/known-issues.md#lost-data) |

## Wrong answers

| Bug | State |
| --- | --- |
| [foreign-snapshot-passes-for-exact](bugs/foreign-snapshot-passes-for-exact.md) | [Open](../docs/known-issues.md#wrong-answers) |
| [exact-time-can-hold-later-writes](bugs/exact-time-can-hold-later-writes.md) | [Fixed but for a limit](../docs/limits.md) |
| [from-of-a-retired-volume-tears-its-group](bugs/from-of-a-retired-volume-tears-its-group.md) | Fixed |
| [kit-restore-serves-a-gap-with-no-warning](bugs/kit-restore-serves-a-gap-with-no-warning.md) | [Fixed but for a limit](../docs/limits.md) |
| [recent-clone-becomes-latest](bugs/recent-clone-becomes-latest.md) | Fixed |
| [standby-vouches-for-a-rotten-disk](bugs/standby-vouches-for-a-rotten-disk.md) | Fixed |
| [unsealed-damage-in-etcd-waits-for-a-comparison](bugs/unsealed-damage-in-etcd-waits-for-a-comparison.md) | [Fixed in part](../docs/known-issues.md#wrong-answers) |
| [bypass-after-a-state-directory-went-back-tears-a-group](bugs/bypass-after-a-state-directory-went-back-tears-a-group.md) | Fixed |
| [clocks-wrong-across-a-restart-mislabel-history](bugs/clocks-wrong-across-a-restart-mislabel-history.md) | [Fixed but for a limit](../docs/limits.md) |
| [comparisons-rest-on-32-bits](bugs/comparisons-rest-on-32-bits.md) | Fixed |
| [failed-check-takes-back-exact-moments](bugs/failed-check-takes-back-exact-moments.md) | Fixed |
| [kill-tears-an-unacknowledged-write](bugs/kill-tears-an-unacknowledged-write.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [late-writes-label-passes-for-an-exact-time](bugs/late-writes-label-passes-for-an-exact-time.md) | [Fixed in part](../docs/known-issues.md#wrong-answers) |
| [leaderless-restore-ignores-an-unshipped-gap](bugs/leaderless-restore-ignores-an-unshipped-gap.md) | [Fixed in part](../docs/known-issues.md#wrong-answers) |
| [one-nodes-jump-moves-the-clusters-time](bugs/one-nodes-jump-moves-the-clusters-time.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [one-rotten-bit-in-etcd-moves-a-bookmark](bugs/one-rotten-bit-in-etcd-moves-a-bookmark.md) | [Fixed in part](../docs/known-issues.md#wrong-answers) |
| [outvoted-clocks-give-other-writes](bugs/outvoted-clocks-give-other-writes.md) | [Fixed but for a limit](../docs/limits.md) |
| [paused-machine-mislabels-history](bugs/paused-machine-mislabels-history.md) | [Fixed in part](../docs/known-issues.md#wrong-answers) |
| [recopy-hides-an-outside-write](bugs/recopy-hides-an-outside-write.md) | [Fixed but for a limit](../docs/limits.md) |
| [standby-that-runs-out-of-room-is-left-torn](bugs/standby-that-runs-out-of-room-is-left-torn.md) | Fixed |
| [times-just-after-a-step-back-give-earlier-writes](bugs/times-just-after-a-step-back-give-earlier-writes.md) | [Fixed but for a limit](../docs/limits.md) |
| [unnamed-volume-ends-a-change-of-origin](bugs/unnamed-volume-ends-a-change-of-origin.md) | Fixed |
| [fast-clocks-pass-once-the-leaders-is-mended](bugs/fast-clocks-pass-once-the-leaders-is-mended.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [group-without-catalogues-passes-check](bugs/group-without-catalogues-passes-check.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [lost-catalogue-while-deletes-fail](bugs/lost-catalogue-while-deletes-fail.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [returned-copy-hides-a-lost-catalogue](bugs/returned-copy-hides-a-lost-catalogue.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [a-while-ago-counts-a-clock-correction](bugs/a-while-ago-counts-a-clock-correction.md) | Fixed |
| [alarm-names-a-moment-of-the-first-copy](bugs/alarm-names-a-moment-of-the-first-copy.md) | Fixed |
| [bad-sector-ends-the-weekly-comparisons](bugs/bad-sector-ends-the-weekly-comparisons.md) | Fixed |
| [bisect-blames-a-moment-for-its-own-dead-nbdfuse](bugs/bisect-blames-a-moment-for-its-own-dead-nbdfuse.md) | Fixed |
| [bisect-gives-up-beside-a-long-stretch-of-skips](bugs/bisect-gives-up-beside-a-long-stretch-of-skips.md) | Fixed |
| [bisect-loses-its-range-to-retention](bugs/bisect-loses-its-range-to-retention.md) | Fixed |
| [bisect-names-a-moment-that-never-passed](bugs/bisect-names-a-moment-that-never-passed.md) | Fixed |
| [bypass-after-a-move-back-tears-a-group](bugs/bypass-after-a-move-back-tears-a-group.md) | Fixed |
| [bypass-that-0-4-0-recorded-is-called-whole](bugs/bypass-that-0-4-0-recorded-is-called-whole.md) | Fixed |
| [bypassed-moments-are-served](bugs/bypassed-moments-are-served.md) | Fixed |
| [bypassed-sibling-that-only-attached-is-not-held](bugs/bypassed-sibling-that-only-attached-is-not-held.md) | Fixed |
| [catalogue-lacks-a-failovers-doubt](bugs/catalogue-lacks-a-failovers-doubt.md) | Fixed |
| [catalogue-read-back-from-an-empty-store-is-called-shipped](bugs/catalogue-read-back-from-an-empty-store-is-called-shipped.md) | Fixed |
| [change-in-the-upgrades-stop-opens-its-gap-too-late](bugs/change-in-the-upgrades-stop-opens-its-gap-too-late.md) | Fixed |
| [clock-step-stretches-a-promise-over-a-bypass](bugs/clock-step-stretches-a-promise-over-a-bypass.md) | Fixed |
| [clocks-wrong-in-two-steps-mislabel-history](bugs/clocks-wrong-in-two-steps-mislabel-history.md) | Fixed |
| [clone-serves-a-used-disk-that-was-busy-at-first](bugs/clone-serves-a-used-disk-that-was-busy-at-first.md) | Fixed |
| [console-downloads-a-remade-bookmark](bugs/console-downloads-a-remade-bookmark.md) | Fixed |
| [console-drops-a-bookmarks-warning](bugs/console-drops-a-bookmarks-warning.md) | Fixed |
| [console-moves-a-picked-bookmark](bugs/console-moves-a-picked-bookmark.md) | Fixed |
| [console-picks-another-moment](bugs/console-picks-another-moment.md) | Fixed |
| [console-restores-a-bookmark-in-a-gap](bugs/console-restores-a-bookmark-in-a-gap.md) | Fixed |
| [copied-stale-disk-becomes-latest](bugs/copied-stale-disk-becomes-latest.md) | Fixed |
| [dead-gap-host-goes-unseen-after-a-clock-correction](bugs/dead-gap-host-goes-unseen-after-a-clock-correction.md) | Fixed |
| [deleted-group-returns-after-adopt](bugs/deleted-group-returns-after-adopt.md) | Fixed |
| [deleted-groups-leader-answers-to-its-name](bugs/deleted-groups-leader-answers-to-its-name.md) | Fixed |
| [deposed-leader-hides-a-gap-from-readers](bugs/deposed-leader-hides-a-gap-from-readers.md) | Fixed |
| [diff-from-a-mirrors-kept-moment-takes-an-old-latest](bugs/diff-from-a-mirrors-kept-moment-takes-an-old-latest.md) | Fixed |
| [diff-leaves-out-ranges](bugs/diff-leaves-out-ranges.md) | Fixed |
| [diff-lists-a-volume-that-was-protected-again-twice](bugs/diff-lists-a-volume-that-was-protected-again-twice.md) | Fixed |
| [disks-pass-unchecked](bugs/disks-pass-unchecked.md) | Fixed |
| [doubtful-moments-restore-with-exit-0](bugs/doubtful-moments-restore-with-exit-0.md) | Fixed |
| [download-goes-on-with-a-remade-groups-bytes](bugs/download-goes-on-with-a-remade-groups-bytes.md) | Fixed |
| [drill-passes-as-its-brackets-are-dropped](bugs/drill-passes-as-its-brackets-are-dropped.md) | Fixed |
| [drill-passes-on-an-old-point](bugs/drill-passes-on-an-old-point.md) | Fixed |
| [fenced-cluster-without-etcd-restores-the-adopters-bytes](bugs/fenced-cluster-without-etcd-restores-the-adopters-bytes.md) | Fixed |
| [fill-begun-before-the-upgrade-serves-the-old-disk](bugs/fill-begun-before-the-upgrade-serves-the-old-disk.md) | Fixed |
| [fill-serves-what-its-target-dropped](bugs/fill-serves-what-its-target-dropped.md) | Fixed |
| [fill-takes-the-old-disk-after-a-log-replay](bugs/fill-takes-the-old-disk-after-a-log-replay.md) | Fixed |
| [finished-fill-marks-a-stale-disk](bugs/finished-fill-marks-a-stale-disk.md) | Fixed |
| [finished-fill-serves-the-old-disk](bugs/finished-fill-serves-the-old-disk.md) | Fixed |
| [finished-fill-takes-the-damaged-old-disk-after-a-replay](bugs/finished-fill-takes-the-damaged-old-disk-after-a-replay.md) | Fixed |
| [forgotten-lone-writes-leave-no-gap](bugs/forgotten-lone-writes-leave-no-gap.md) | Fixed |
| [frozen-bookmark-skips-a-host-that-has-not-read-its-hooks](bugs/frozen-bookmark-skips-a-host-that-has-not-read-its-hooks.md) | Fixed |
| [frozen-bookmark-skips-a-replaced-splitter](bugs/frozen-bookmark-skips-a-replaced-splitter.md) | Fixed |
| [gap-is-too-short-after-a-clock-correction](bugs/gap-is-too-short-after-a-clock-correction.md) | Fixed |
| [gigabits-are-read-as-gigabytes](bugs/gigabits-are-read-as-gigabytes.md) | Fixed |
| [group-made-under-slow-clocks-gives-later-writes](bugs/group-made-under-slow-clocks-gives-later-writes.md) | Fixed |
| [grown-devices-last-page-parts-from-history](bugs/grown-devices-last-page-parts-from-history.md) | Fixed |
| [half-rolled-back-primary-is-served](bugs/half-rolled-back-primary-is-served.md) | Fixed |
| [held-back-latest-loses-its-warning](bugs/held-back-latest-loses-its-warning.md) | Fixed |
| [history-names-an-encrypted-moment-as-the-last-before](bugs/history-names-an-encrypted-moment-as-the-last-before.md) | Fixed |
| [hosts-stale-clock-lifts-the-refusal-of-a-step](bugs/hosts-stale-clock-lifts-the-refusal-of-a-step.md) | Fixed |
| [killed-fill-is-rolled-forward-over](bugs/killed-fill-is-rolled-forward-over.md) | Fixed |
| [lag-forgets-writes-lost-with-journals](bugs/lag-forgets-writes-lost-with-journals.md) | Fixed |
| [lag-stays-zero-after-clocks-were-ahead](bugs/lag-stays-zero-after-clocks-were-ahead.md) | Fixed |
| [late-attachment-of-a-new-volume-hides-a-bypass](bugs/late-attachment-of-a-new-volume-hides-a-bypass.md) | Fixed |
| [late-clean-stop-vouches-for-lone-writes](bugs/late-clean-stop-vouches-for-lone-writes.md) | Fixed |
| [late-label-is-exact-once-its-volume-moves](bugs/late-label-is-exact-once-its-volume-moves.md) | Fixed |
| [late-record-takes-a-bypasss-warning-away](bugs/late-record-takes-a-bypasss-warning-away.md) | Fixed |
| [late-thaw-spoils-a-frozen-bookmark](bugs/late-thaw-spoils-a-frozen-bookmark.md) | Fixed |
| [late-vouch-of-a-sibling-hides-a-bypass](bugs/late-vouch-of-a-sibling-hides-a-bypass.md) | Fixed |
| [latest-can-be-dated-inside-a-bypass](bugs/latest-can-be-dated-inside-a-bypass.md) | Fixed |
| [latest-is-an-earlier-runs-moment](bugs/latest-is-an-earlier-runs-moment.md) | Fixed |
| [live-leader-without-etcd-hides-its-gap](bugs/live-leader-without-etcd-hides-its-gap.md) | Fixed |
| [live-old-splitter-lets-a-fill-tear-its-group](bugs/live-old-splitter-lets-a-fill-tear-its-group.md) | Fixed |
| [lone-start-and-a-clock-step-hide-the-gap](bugs/lone-start-and-a-clock-step-hide-the-gap.md) | Fixed |
| [loser-of-two-adoptions-is-not-fenced](bugs/loser-of-two-adoptions-is-not-fenced.md) | Fixed |
| [lost-copy-ends-its-gap](bugs/lost-copy-ends-its-gap.md) | Fixed |
| [lost-rollback-goes-to-another-moment](bugs/lost-rollback-goes-to-another-moment.md) | Fixed |
| [lost-served-note-hides-a-loss](bugs/lost-served-note-hides-a-loss.md) | Fixed |
| [moment-before-power-cut-called-lost](bugs/moment-before-power-cut-called-lost.md) | Fixed |
| [mount-calls-damage-no-file-system](bugs/mount-calls-damage-no-file-system.md) | Fixed |
| [mount-hides-btrfs-subvolumes](bugs/mount-hides-btrfs-subvolumes.md) | Fixed |
| [mount-is-writable-in-other-namespaces](bugs/mount-is-writable-in-other-namespaces.md) | Fixed |
| [mount-shows-a-dead-file-system-under-lvm](bugs/mount-shows-a-dead-file-system-under-lvm.md) | Fixed |
| [mount-shows-a-file-system-from-before-the-partitions](bugs/mount-shows-a-file-system-from-before-the-partitions.md) | Fixed |
| [mount-shows-one-partition-as-another](bugs/mount-shows-one-partition-as-another.md) | Fixed |
| [move-ends-a-wait-for-a-dead-splitter](bugs/move-ends-a-wait-for-a-dead-splitter.md) | Fixed |
| [native-aio-write-goes-unseen](bugs/native-aio-write-goes-unseen.md) | Fixed |
| [new-file-with-the-old-inode-passes-for-the-primary](bugs/new-file-with-the-old-inode-passes-for-the-primary.md) | Fixed |
| [no-fanotify-hides-an-outside-write](bugs/no-fanotify-hides-an-outside-write.md) | Fixed |
| [node-without-etcd-calls-a-remade-group-deleted](bugs/node-without-etcd-calls-a-remade-group-deleted.md) | Fixed |
| [one-primary-on-btrfs-blinds-the-splitter](bugs/one-primary-on-btrfs-blinds-the-splitter.md) | Fixed |
| [one-slow-answer-sets-the-time](bugs/one-slow-answer-sets-the-time.md) | Fixed |
| [one-slow-clock-of-two-mislabels-history](bugs/one-slow-clock-of-two-mislabels-history.md) | Fixed |
| [outside-write-in-a-cut-and-a-clock-correction](bugs/outside-write-in-a-cut-and-a-clock-correction.md) | Fixed |
| [outside-write-in-a-cut-gets-a-late-gap](bugs/outside-write-in-a-cut-gets-a-late-gap.md) | Fixed |
| [overwritten-lost-write-leaves-a-hole](bugs/overwritten-lost-write-leaves-a-hole.md) | Fixed |
| [paused-leader-beside-a-restarted-node-mislabels-history](bugs/paused-leader-beside-a-restarted-node-mislabels-history.md) | Fixed |
| [paused-node-replays-a-passed-drill](bugs/paused-node-replays-a-passed-drill.md) | Fixed |
| [plan-approves-what-does-not-fit](bugs/plan-approves-what-does-not-fit.md) | Fixed |
| [point-served-without-etcd-changes-later](bugs/point-served-without-etcd-changes-later.md) | Fixed |
| [position-is-reused-by-a-remade-group](bugs/position-is-reused-by-a-remade-group.md) | Fixed |
| [primary-on-fuse-serves-stale-reads](bugs/primary-on-fuse-serves-stale-reads.md) | Fixed |
| [qemu-copies-a-served-moment-wrongly](bugs/qemu-copies-a-served-moment-wrongly.md) | Fixed |
| [readers-ignore-a-withheld-moment](bugs/readers-ignore-a-withheld-moment.md) | Fixed |
| [recovery-by-fill-leaves-torn-points](bugs/recovery-by-fill-leaves-torn-points.md) | Fixed |
| [recovery-report-drops-its-moments-warning](bugs/recovery-report-drops-its-moments-warning.md) | Fixed |
| [refused-host-still-starts-alone](bugs/refused-host-still-starts-alone.md) | Fixed |
| [relisted-points-bring-back-collected-moments](bugs/relisted-points-bring-back-collected-moments.md) | Fixed |
| [remade-clone-is-served-empty](bugs/remade-clone-is-served-empty.md) | Fixed |
| [remade-group-reuses-positions-after-adopt](bugs/remade-group-reuses-positions-after-adopt.md) | Fixed |
| [repeated-clock-jump-lifts-a-refusal-for-good](bugs/repeated-clock-jump-lifts-a-refusal-for-good.md) | Fixed |
| [repeated-restore-calls-a-changed-image-verified](bugs/repeated-restore-calls-a-changed-image-verified.md) | Fixed |
| [replacement-forgets-a-known-writer](bugs/replacement-forgets-a-known-writer.md) | Fixed |
| [resize-of-a-grown-file-parts-history](bugs/resize-of-a-grown-file-parts-history.md) | Fixed |
| [restarted-tcp-client-reads-under-a-dead-ones-writes](bugs/restarted-tcp-client-reads-under-a-dead-ones-writes.md) | Fixed |
| [restore-all-leaves-out-a-group](bugs/restore-all-leaves-out-a-group.md) | Fixed |
| [restore-all-leaves-out-a-remade-group](bugs/restore-all-leaves-out-a-remade-group.md) | Fixed |
| [restore-onto-a-thin-device-is-undone](bugs/restore-onto-a-thin-device-is-undone.md) | Fixed |
| [restore-onto-after-a-kill-is-undone](bugs/restore-onto-after-a-kill-is-undone.md) | Fixed |
| [restore-under-a-fast-clock-lets-a-stale-device-pass](bugs/restore-under-a-fast-clock-lets-a-stale-device-pass.md) | Fixed |
| [resume-trusts-partial-image](bugs/resume-trusts-partial-image.md) | Fixed |
| [resumed-recovery-passes-over-a-wrong-disk](bugs/resumed-recovery-passes-over-a-wrong-disk.md) | Fixed |
| [retired-half-clone-is-served](bugs/retired-half-clone-is-served.md) | Fixed |
| [reused-bookmark-name-gives-the-deleted-moment](bugs/reused-bookmark-name-gives-the-deleted-moment.md) | Fixed |
| [reverted-hosts-bypass-is-served](bugs/reverted-hosts-bypass-is-served.md) | Fixed |
| [rollback-does-not-wait-for-a-comparison](bugs/rollback-does-not-wait-for-a-comparison.md) | Fixed |
| [rollback-ignores-a-known-writer](bugs/rollback-ignores-a-known-writer.md) | Fixed |
| [rollback-keeps-a-regrown-devices-leftovers](bugs/rollback-keeps-a-regrown-devices-leftovers.md) | Fixed |
| [rollback-keeps-foreign-bytes](bugs/rollback-keeps-foreign-bytes.md) | Fixed |
| [rollback-tears-a-group](bugs/rollback-tears-a-group.md) | Fixed |
| [rolled-back-bucket-passes-on-a-distant-store](bugs/rolled-back-bucket-passes-on-a-distant-store.md) | Fixed |
| [running-old-splitter-becomes-latest-at-failback](bugs/running-old-splitter-becomes-latest-at-failback.md) | Fixed |
| [second-clock-jump-unrefuses-wrong-times](bugs/second-clock-jump-unrefuses-wrong-times.md) | Fixed |
| [second-clone-gets-the-first-ones-latest](bugs/second-clone-gets-the-first-ones-latest.md) | Fixed |
| [serve-misses-a-gap-after-a-failover](bugs/serve-misses-a-gap-after-a-failover.md) | Fixed |
| [several-groups-count-a-clock-correction](bugs/several-groups-count-a-clock-correction.md) | Fixed |
| [skipped-rollback-leaves-a-torn-group-protected](bugs/skipped-rollback-leaves-a-torn-group-protected.md) | Fixed |
| [slow-clocks-mended-by-a-reboot-give-later-writes](bugs/slow-clocks-mended-by-a-reboot-give-later-writes.md) | Fixed |
| [slow-clocks-mended-by-two-reboots-give-later-writes](bugs/slow-clocks-mended-by-two-reboots-give-later-writes.md) | Fixed |
| [stale-announcement-is-replayed](bugs/stale-announcement-is-replayed.md) | Fixed |
| [stale-copy-passes-after-a-trim](bugs/stale-copy-passes-after-a-trim.md) | Fixed |
| [stale-disk-passes-after-a-log-replay](bugs/stale-disk-passes-after-a-log-replay.md) | Fixed |
| [stale-disk-passes-after-a-rollback](bugs/stale-disk-passes-after-a-rollback.md) | Fixed |
| [standby-never-mends-rot-on-btrfs](bugs/standby-never-mends-rot-on-btrfs.md) | Fixed |
| [standby-only-warns-of-an-uncounted-device](bugs/standby-only-warns-of-an-uncounted-device.md) | Fixed |
| [standby-vouches-for-a-device-that-counts-nothing](bugs/standby-vouches-for-a-device-that-counts-nothing.md) | Fixed |
| [stopped-gap-host-writes-alone](bugs/stopped-gap-host-writes-alone.md) | Fixed |
| [store-3-s-off-hides-a-spell-of-slow-clocks](bugs/store-3-s-off-hides-a-spell-of-slow-clocks.md) | Fixed |
| [store-check-cries-damage-after-gc](bugs/store-check-cries-damage-after-gc.md) | Fixed |
| [store-mended-first-leaves-a-wrong-spell-restorable](bugs/store-mended-first-leaves-a-wrong-spell-restorable.md) | Fixed |
| [store-restore-misses-a-gap](bugs/store-restore-misses-a-gap.md) | Fixed |
| [store-serves-a-moment-that-the-log-took-back](bugs/store-serves-a-moment-that-the-log-took-back.md) | Fixed |
| [thaw-outlives-its-crashed-splitter](bugs/thaw-outlives-its-crashed-splitter.md) | Fixed |
| [touched-stale-disk-becomes-latest](bugs/touched-stale-disk-becomes-latest.md) | Fixed |
| [unfinished-fill-goes-on-over-a-wiped-target](bugs/unfinished-fill-goes-on-over-a-wiped-target.md) | Fixed |
| [unread-page-hides-the-age-of-a-change](bugs/unread-page-hides-the-age-of-a-change.md) | Fixed |
| [upgrade-serves-moments-of-a-stopped-gap-host](bugs/upgrade-serves-moments-of-a-stopped-gap-host.md) | Fixed |
| [volume-moved-back-starts-alone-unseen](bugs/volume-moved-back-starts-alone-unseen.md) | Fixed |
| [waiting-client-is-told-of-an-empty-volume](bugs/waiting-client-is-told-of-an-empty-volume.md) | Fixed |
| [way-back-follows-a-lone-read-of-a-wrong-disk](bugs/way-back-follows-a-lone-read-of-a-wrong-disk.md) | Fixed |
| [write-in-the-second-of-a-stop-is-missed](bugs/write-in-the-second-of-a-stop-is-missed.md) | Fixed |
| [write-through-the-whole-disk-goes-unseen](bugs/write-through-the-whole-disk-goes-unseen.md) | Fixed |
| [writes-made-alone-lose-their-gap](bugs/writes-made-alone-lose-their-gap.md) | Fixed |
| [wrong-disk-is-served](bugs/wrong-disk-is-served.md) | Fixed |
| [bookmark-beside-a-dead-host-cannot-be-restored](bugs/bookmark-beside-a-dead-host-cannot-be-restored.md) | Fixed |
| [last-clean-moment-has-lost-the-files](bugs/last-clean-moment-has-lost-the-files.md) | Fixed |
| [late-scheduled-bookmark-is-named-for-an-earlier-time](bugs/late-scheduled-bookmark-is-named-for-an-earlier-time.md) | Fixed |
| [moment-served-without-etcd-can-change](bugs/moment-served-without-etcd-can-change.md) | [Fixed in part](../docs/known-issues.md#wrong-answers) |
| [second-from-one-point-tears-its-group](bugs/second-from-one-point-tears-its-group.md) | Fixed |
| [lost-write-hides-in-a-followed-range](bugs/lost-write-hides-in-a-followed-range.md) | [Fixed in part](../docs/known-issues.md#wrong-answers) |
| [snapshot-brings-back-a-leave-to-go-alone](bugs/snapshot-brings-back-a-leave-to-go-alone.md) | [Open](../docs/known-issues.md#wrong-answers) |

## Access

| Bug | State |
| --- | --- |
| [any-host-can-deny-other-groups-restores](bugs/any-host-can-deny-other-groups-restores.md) | [Fixed in part](../docs/known-issues.md#access) |
| [two-invitations-share-a-name](bugs/two-invitations-share-a-name.md) | [Fixed in part](../docs/known-issues.md#access) |
| [etcd-member-without-its-companion-admits-the-revoked](bugs/etcd-member-without-its-companion-admits-the-revoked.md) | [Fixed in part](../docs/known-issues.md#access) |
| [failing-listings-stop-revocations](bugs/failing-listings-stop-revocations.md) | [Fixed in part](../docs/known-issues.md#access) |
| [one-lost-object-forgets-every-revocation](bugs/one-lost-object-forgets-every-revocation.md) | [Fixed in part](../docs/known-issues.md#access) |
| [renewals-at-once-escape-a-revocation](bugs/renewals-at-once-escape-a-revocation.md) | [Fixed in part](../docs/known-issues.md#access) |
| [renewals-at-once-lose-their-entries](bugs/renewals-at-once-lose-their-entries.md) | [Fixed in part](../docs/known-issues.md#access) |
| [renewed-config-of-a-revoked-node-keeps-etcd](bugs/renewed-config-of-a-revoked-node-keeps-etcd.md) | [Fixed in part](../docs/known-issues.md#access) |
| [revoked-node-keeps-etcd](bugs/revoked-node-keeps-etcd.md) | [Fixed in part](../docs/known-issues.md#access) |
| [rolled-back-bucket-is-not-detected](bugs/rolled-back-bucket-is-not-detected.md) | [Fixed in part](../docs/known-issues.md#access) |
| [withheld-revocation-list-is-never-read-again](bugs/withheld-revocation-list-is-never-read-again.md) | [Fixed in part](../docs/known-issues.md#access) |
| [audit-entries-die-with-their-node](bugs/audit-entries-die-with-their-node.md) | Fixed |
| [audit-log-keeps-the-arguments-of-bisects-test](bugs/audit-log-keeps-the-arguments-of-bisects-test.md) | Fixed |
| [clone-grant-cannot-be-withdrawn](bugs/clone-grant-cannot-be-withdrawn.md) | Fixed |
| [clone-on-another-host-is-not-audited](bugs/clone-on-another-host-is-not-audited.md) | Fixed |
| [dead-token-returns-with-its-name](bugs/dead-token-returns-with-its-name.md) | Fixed |
| [denied-lock-rule-reads-as-no-lock](bugs/denied-lock-rule-reads-as-no-lock.md) | Fixed |
| [download-outlives-revocation](bugs/download-outlives-revocation.md) | Fixed |
| [etcd-add-and-remove-are-not-audited](bugs/etcd-add-and-remove-are-not-audited.md) | Fixed |
| [gc-accept-loss-is-not-audited](bugs/gc-accept-loss-is-not-audited.md) | Fixed |
| [host-calls-reach-other-groups](bugs/host-calls-reach-other-groups.md) | Fixed |
| [host-voids-old-history](bugs/host-voids-old-history.md) | Fixed |
| [lock-pass-erases-hidden-base](bugs/lock-pass-erases-hidden-base.md) | Fixed |
| [nbd-admits-clients-of-a-revoked-authority](bugs/nbd-admits-clients-of-a-revoked-authority.md) | Fixed |
| [nbd-ignores-revoked-certificates](bugs/nbd-ignores-revoked-certificates.md) | Fixed |
| [node-without-etcd-serves-the-revoked](bugs/node-without-etcd-serves-the-revoked.md) | Fixed |
| [old-revocation-list-shuts-every-client-out](bugs/old-revocation-list-shuts-every-client-out.md) | Fixed |
| [one-fast-clock-erases-everyones-tokens](bugs/one-fast-clock-erases-everyones-tokens.md) | Fixed |
| [one-rotten-bit-in-audit-pending-breaks-varve-audit](bugs/one-rotten-bit-in-audit-pending-breaks-varve-audit.md) | Fixed |
| [operator-deletes-bookmarks](bugs/operator-deletes-bookmarks.md) | Fixed |
| [recovering-etcd-forgets-revocations](bugs/recovering-etcd-forgets-revocations.md) | Fixed |
| [refused-revocation-list-stops-revoke-and-adopt](bugs/refused-revocation-list-stops-revoke-and-adopt.md) | Fixed |
| [renewal-copies-the-cluster-file-into-a-hosts-config](bugs/renewal-copies-the-cluster-file-into-a-hosts-config.md) | Fixed |
| [renewal-gives-a-viewer-a-nodes-rights](bugs/renewal-gives-a-viewer-a-nodes-rights.md) | Fixed |
| [restarted-fast-node-deletes-live-tokens](bugs/restarted-fast-node-deletes-live-tokens.md) | Fixed |
| [restore-of-all-groups-names-none](bugs/restore-of-all-groups-names-none.md) | Fixed |
| [restore-of-many-groups-audits-only-the-first](bugs/restore-of-many-groups-audits-only-the-first.md) | Fixed |
| [restore-spills-into-tmpdir](bugs/restore-spills-into-tmpdir.md) | Fixed |
| [revocation-in-a-store-outage-is-forgotten](bugs/revocation-in-a-store-outage-is-forgotten.md) | Fixed |
| [revocation-is-missed-after-a-firewall-forgets](bugs/revocation-is-missed-after-a-firewall-forgets.md) | Fixed |
| [revocations-are-not-locked](bugs/revocations-are-not-locked.md) | Fixed |
| [revoked-name-still-gets-in](bugs/revoked-name-still-gets-in.md) | Fixed |
| [revoked-node-is-renewed-while-no-node-answers](bugs/revoked-node-is-renewed-while-no-node-answers.md) | Fixed |
| [rolling-lock-leaves-objects-unlocked](bugs/rolling-lock-leaves-objects-unlocked.md) | Fixed |
| [token-outlives-its-maker](bugs/token-outlives-its-maker.md) | Fixed |
| [tokens-made-at-once-pass-the-limit](bugs/tokens-made-at-once-pass-the-limit.md) | Fixed |
| [unreadable-revocations-shut-people-out](bugs/unreadable-revocations-shut-people-out.md) | Fixed |
| [upgrade-runs-the-program-of-an-unrelated-process](bugs/upgrade-runs-the-program-of-an-unrelated-process.md) | Fixed |
| [upgraded-cluster-admits-a-revoked-node-to-etcd](bugs/upgraded-cluster-admits-a-revoked-node-to-etcd.md) | Fixed |
| [revoked-tokens-job-goes-on](bugs/revoked-tokens-job-goes-on.md) | [Open](../docs/known-issues.md#access) |

## Hangs and outages

| Bug | State |
| --- | --- |
| [adopt-can-fence-a-live-site](bugs/adopt-can-fence-a-live-site.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [dead-fills-passes-block-a-node](bugs/dead-fills-passes-block-a-node.md) | Fixed |
| [mirror-once-takes-minutes-after-faults](bugs/mirror-once-takes-minutes-after-faults.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [dead-host-holds-a-newcomers-latest](bugs/dead-host-holds-a-newcomers-latest.md) | [Fixed but for a limit](../docs/limits.md) |
| [failover-in-a-rollback-waits-for-the-check](bugs/failover-in-a-rollback-waits-for-the-check.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [fill-of-many-tiny-volumes-crawls](bugs/fill-of-many-tiny-volumes-crawls.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [grey-failures-still-cost-seconds](bugs/grey-failures-still-cost-seconds.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [hung-state-directory-holds-a-gap-group](bugs/hung-state-directory-holds-a-gap-group.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [long-refusal-of-a-sound-object-fails-reads](bugs/long-refusal-of-a-sound-object-fails-reads.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [move-at-the-start-of-an-etcd-outage-stops-writes](bugs/move-at-the-start-of-an-etcd-outage-stops-writes.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [move-refuses-a-mirror-from-before-an-adoption](bugs/move-refuses-a-mirror-from-before-an-adoption.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [node-death-while-etcd-is-down-stops-writes](bugs/node-death-while-etcd-is-down-stops-writes.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [power-cut-with-a-dead-machine-keeps-etcd-down](bugs/power-cut-with-a-dead-machine-keeps-etcd-down.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [restart-before-a-reload-stops-writes](bugs/restart-before-a-reload-stops-writes.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [slow-disks-leave-etcd-leaderless](bugs/slow-disks-leave-etcd-leaderless.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [stall-during-a-replacement-holds-a-gap-group](bugs/stall-during-a-replacement-holds-a-gap-group.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [standbys-room-is-not-reserved](bugs/standbys-room-is-not-reserved.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [crashed-tcp-client-bars-a-rollback](bugs/crashed-tcp-client-bars-a-rollback.md) | Fixed |
| [waiting-read-names-no-way-on](bugs/waiting-read-names-no-way-on.md) | Fixed |
| [dead-host-and-dead-node-hold-a-slow-groups-latest-back](bugs/dead-host-and-dead-node-hold-a-slow-groups-latest-back.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [gc-takes-minutes-under-faults](bugs/gc-takes-minutes-under-faults.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [hung-state-directory-stops-all-writes](bugs/hung-state-directory-stops-all-writes.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [large-writes-deadlock-two-logs](bugs/large-writes-deadlock-two-logs.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [log-that-went-back-never-ships](bugs/log-that-went-back-never-ships.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [leader-crashes-starve-shipping](bugs/leader-crashes-starve-shipping.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [leader-that-drops-large-packets-keeps-its-logs](bugs/leader-that-drops-large-packets-keeps-its-logs.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [one-dead-host-refuses-the-whole-group](bugs/one-dead-host-refuses-the-whole-group.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [outage-of-part-of-the-store-fails-live-reads](bugs/outage-of-part-of-the-store-fails-live-reads.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [rebuilt-pack-hides-the-mirrors-fuller-one](bugs/rebuilt-pack-hides-the-mirrors-fuller-one.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [restarted-splitter-forgets-new-nodes](bugs/restarted-splitter-forgets-new-nodes.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [rollback-and-check-wait-for-each-other-after-a-failover](bugs/rollback-and-check-wait-for-each-other-after-a-failover.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [running-splitter-never-learns-of-new-nodes](bugs/running-splitter-never-learns-of-new-nodes.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [switch-to-gap-does-not-free-hosts](bugs/switch-to-gap-does-not-free-hosts.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [three-copies-wait-for-one-hung-disk](bugs/three-copies-wait-for-one-hung-disk.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [upgrade-misjudges-two-cases](bugs/upgrade-misjudges-two-cases.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [no-bypass-after-a-reboot](bugs/no-bypass-after-a-reboot.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [stop-waits-for-a-hung-primary](bugs/stop-waits-for-a-hung-primary.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [absent-base-makes-a-collection-crawl](bugs/absent-base-makes-a-collection-crawl.md) | Fixed |
| [adopt-as-of-fails-on-seaweedfs](bugs/adopt-as-of-fails-on-seaweedfs.md) | Fixed |
| [adopt-fails-on-an-unanswered-change](bugs/adopt-fails-on-an-unanswered-change.md) | Fixed |
| [adopt-fences-a-live-owner-whose-label-is-lost](bugs/adopt-fences-a-live-owner-whose-label-is-lost.md) | Fixed |
| [adopt-refuses-a-rotten-label-without-its-spare](bugs/adopt-refuses-a-rotten-label-without-its-spare.md) | Fixed |
| [alert-names-a-clean-moment-that-is-refused](bugs/alert-names-a-clean-moment-that-is-refused.md) | Fixed |
| [another-hosts-write-voids-a-restores-verification](bugs/another-hosts-write-voids-a-restores-verification.md) | Fixed |
| [another-users-knocks-hold-up-a-bypass](bugs/another-users-knocks-hold-up-a-bypass.md) | Fixed |
| [bad-sector-wedges-a-rollback](bugs/bad-sector-wedges-a-rollback.md) | Fixed |
| [bisect-names-a-moment-that-cannot-be-restored](bugs/bisect-names-a-moment-that-cannot-be-restored.md) | Fixed |
| [bypass-frees-no-read-of-a-checked-disk](bugs/bypass-frees-no-read-of-a-checked-disk.md) | Fixed |
| [check-at-the-second-site-claims-an-empty-bucket](bugs/check-at-the-second-site-claims-an-empty-bucket.md) | Fixed |
| [client-of-a-starting-volume-is-dropped](bugs/client-of-a-starting-volume-is-dropped.md) | Fixed |
| [client-paused-in-a-write-stops-another-volume](bugs/client-paused-in-a-write-stops-another-volume.md) | Fixed |
| [collection-stops-after-a-move-beside-a-reader](bugs/collection-stops-after-a-move-beside-a-reader.md) | Fixed |
| [comparison-waits-for-a-lost-position](bugs/comparison-waits-for-a-lost-position.md) | Fixed |
| [corrected-clocks-leave-the-nodes-apart](bugs/corrected-clocks-leave-the-nodes-apart.md) | Fixed |
| [dead-first-address-hides-the-store](bugs/dead-first-address-hides-the-store.md) | Fixed |
| [dead-rollback-keeps-clients-out-while-time-stands-still](bugs/dead-rollback-keeps-clients-out-while-time-stands-still.md) | Fixed |
| [dead-splitter-is-taken-for-a-live-one](bugs/dead-splitter-is-taken-for-a-live-one.md) | Fixed |
| [download-is-refused-during-another-volumes-first-copy](bugs/download-is-refused-during-another-volumes-first-copy.md) | Fixed |
| [download-of-a-shipped-point-needs-a-leader](bugs/download-of-a-shipped-point-needs-a-leader.md) | Fixed |
| [drain-beside-a-hung-disk-stops-writes](bugs/drain-beside-a-hung-disk-stops-writes.md) | Fixed |
| [drain-never-ends-beside-an-open-gap](bugs/drain-never-ends-beside-an-open-gap.md) | Fixed |
| [drain-never-ends-when-every-node-has-a-copy](bugs/drain-never-ends-when-every-node-has-a-copy.md) | Fixed |
| [earlier-from-is-used-again](bugs/earlier-from-is-used-again.md) | Fixed |
| [emptied-etcd-member-seeks-only-removed-members](bugs/emptied-etcd-member-seeks-only-removed-members.md) | Fixed |
| [ended-volume-gives-up-after-two-seconds](bugs/ended-volume-gives-up-after-two-seconds.md) | Fixed |
| [epochs-use-up-the-emergency-room](bugs/epochs-use-up-the-emergency-room.md) | Fixed |
| [etcd-follows-the-environments-proxy](bugs/etcd-follows-the-environments-proxy.md) | Fixed |
| [failed-epochs-fill-journal-for-good](bugs/failed-epochs-fill-journal-for-good.md) | Fixed |
| [failed-replacement-ends-a-splitter-whose-certificates-moved](bugs/failed-replacement-ends-a-splitter-whose-certificates-moved.md) | Fixed |
| [failed-replacement-leaves-its-added-volume](bugs/failed-replacement-leaves-its-added-volume.md) | Fixed |
| [failed-replacement-leaves-its-renamed-volume](bugs/failed-replacement-leaves-its-renamed-volume.md) | Fixed |
| [failed-replacement-opens-a-gap](bugs/failed-replacement-opens-a-gap.md) | Fixed |
| [failed-rollbacks-use-up-the-promises](bugs/failed-rollbacks-use-up-the-promises.md) | Fixed |
| [failed-take-back-forgets-every-groups-moment](bugs/failed-take-back-forgets-every-groups-moment.md) | Fixed |
| [failover-to-a-larger-device-bars-the-way-back](bugs/failover-to-a-larger-device-bars-the-way-back.md) | Fixed |
| [fill-of-one-hosts-volumes-never-starts](bugs/fill-of-one-hosts-volumes-never-starts.md) | Fixed |
| [fill-refuses-its-own-device-after-a-reboot](bugs/fill-refuses-its-own-device-after-a-reboot.md) | Fixed |
| [fill-refuses-its-own-target-after-repeated-writes](bugs/fill-refuses-its-own-target-after-repeated-writes.md) | Fixed |
| [follower-without-etcd-leaves-a-log-leaderless](bugs/follower-without-etcd-leaves-a-log-leaderless.md) | Fixed |
| [freeze-ends-after-its-thaw](bugs/freeze-ends-after-its-thaw.md) | Fixed |
| [freeze-outlives-its-crashed-splitter](bugs/freeze-outlives-its-crashed-splitter.md) | Fixed |
| [freeze-under-timeout-ends-after-its-thaw](bugs/freeze-under-timeout-ends-after-its-thaw.md) | Fixed |
| [full-primary-keeps-a-volume-from-starting](bugs/full-primary-keeps-a-volume-from-starting.md) | Fixed |
| [full-state-disk-fails-writes-after-a-stall](bugs/full-state-disk-fails-writes-after-a-stall.md) | Fixed |
| [gap-group-hangs-after-a-large-write](bugs/gap-group-hangs-after-a-large-write.md) | Fixed |
| [gap-group-hangs-behind-a-slow-one](bugs/gap-group-hangs-behind-a-slow-one.md) | Fixed |
| [group-deleted-in-a-rollback-keeps-clients-out](bugs/group-deleted-in-a-rollback-keeps-clients-out.md) | Fixed |
| [group-made-before-an-adoption-bars-it](bugs/group-made-before-an-adoption-bars-it.md) | Fixed |
| [half-closed-client-is-dropped-unanswered](bugs/half-closed-client-is-dropped-unanswered.md) | Fixed |
| [healed-pack-crashes-reader](bugs/healed-pack-crashes-reader.md) | Fixed |
| [hooks-speak-to-systemd-for-the-splitter](bugs/hooks-speak-to-systemd-for-the-splitter.md) | Fixed |
| [hung-syncs-of-the-state-directory-stop-writes-after-30-s](bugs/hung-syncs-of-the-state-directory-stop-writes-after-30-s.md) | Fixed |
| [hung-up-clients-fill-the-splitter](bugs/hung-up-clients-fill-the-splitter.md) | Fixed |
| [idle-clients-fail-the-journal](bugs/idle-clients-fail-the-journal.md) | Fixed |
| [idle-groups-hold-the-journals](bugs/idle-groups-hold-the-journals.md) | Fixed |
| [interrupted-move-waits-for-another-adopt](bugs/interrupted-move-waits-for-another-adopt.md) | Fixed |
| [json-log-stalls-shipping](bugs/json-log-stalls-shipping.md) | Fixed |
| [killed-restore-never-named-its-moment](bugs/killed-restore-never-named-its-moment.md) | Fixed |
| [killed-splitter-stalls-its-rollback-for-minutes](bugs/killed-splitter-stalls-its-rollback-for-minutes.md) | Fixed |
| [large-write-then-a-minute-of-waiting](bugs/large-write-then-a-minute-of-waiting.md) | Fixed |
| [later-group-takes-the-first-ones-room](bugs/later-group-takes-the-first-ones-room.md) | Fixed |
| [leader-without-etcd-stops-at-a-followers-restart](bugs/leader-without-etcd-stops-at-a-followers-restart.md) | Fixed |
| [lost-record-stops-shipping-for-good](bugs/lost-record-stops-shipping-for-good.md) | Fixed |
| [mirror-cannot-give-up-a-group-that-the-first-bucket-lacks](bugs/mirror-cannot-give-up-a-group-that-the-first-bucket-lacks.md) | Fixed |
| [move-after-healed-cut-stalls](bugs/move-after-healed-cut-stalls.md) | Fixed |
| [move-then-deletion-holds-the-old-hosts-writes](bugs/move-then-deletion-holds-the-old-hosts-writes.md) | Fixed |
| [move-while-the-first-store-throttles-never-ends](bugs/move-while-the-first-store-throttles-never-ends.md) | Fixed |
| [new-filled-device-is-called-stale](bugs/new-filled-device-is-called-stale.md) | Fixed |
| [new-group-waits-for-a-leader-without-etcd](bugs/new-group-waits-for-a-leader-without-etcd.md) | Fixed |
| [no-restore-without-etcd-across-a-restart](bugs/no-restore-without-etcd-across-a-restart.md) | Fixed |
| [node-seals-a-damaged-value](bugs/node-seals-a-damaged-value.md) | Fixed |
| [one-bad-etcd-disk-keeps-cluster-down](bugs/one-bad-etcd-disk-keeps-cluster-down.md) | Fixed |
| [one-fast-clock-fails-every-restore](bugs/one-fast-clock-fails-every-restore.md) | Fixed |
| [one-hung-disk-stops-a-standbys-other-groups](bugs/one-hung-disk-stops-a-standbys-other-groups.md) | Fixed |
| [one-hung-primary-keeps-the-host-from-starting](bugs/one-hung-primary-keeps-the-host-from-starting.md) | Fixed |
| [one-lost-pack-keeps-a-fill-from-starting](bugs/one-lost-pack-keeps-a-fill-from-starting.md) | Fixed |
| [one-node-without-store-stops-all](bugs/one-node-without-store-stops-all.md) | Fixed |
| [one-onto-keeps-every-group-from-following](bugs/one-onto-keeps-every-group-from-following.md) | Fixed |
| [one-silent-name-server-stops-failover](bugs/one-silent-name-server-stops-failover.md) | Fixed |
| [outage-with-a-bare-404-fails-a-fills-reads](bugs/outage-with-a-bare-404-fails-a-fills-reads.md) | Fixed |
| [paused-reader-of-serve-stops-another-volume](bugs/paused-reader-of-serve-stops-another-volume.md) | Fixed |
| [plan-that-fills-is-refused-after-a-loss-in-a-gap](bugs/plan-that-fills-is-refused-after-a-loss-in-a-gap.md) | Fixed |
| [power-cut-in-an-etcd-removal-keeps-etcd-down](bugs/power-cut-in-an-etcd-removal-keeps-etcd-down.md) | Fixed |
| [printed-protect-is-refused-for-a-retired-volume](bugs/printed-protect-is-refused-for-a-retired-volume.md) | Fixed |
| [protect-from-an-unproven-moment-never-starts](bugs/protect-from-an-unproven-moment-never-starts.md) | Fixed |
| [read-waits-for-ever-once-protection-has-ended](bugs/read-waits-for-ever-once-protection-has-ended.md) | [Fixed in part](../docs/known-issues.md#hangs-and-outages) |
| [read-waits-on-after-its-disk-is-checked](bugs/read-waits-on-after-its-disk-is-checked.md) | Fixed |
| [recover-kills-a-fill-onto-a-large-device](bugs/recover-kills-a-fill-onto-a-large-device.md) | Fixed |
| [recover-refuses-data-after-long-zeros](bugs/recover-refuses-data-after-long-zeros.md) | Fixed |
| [recover-refuses-sound-disks](bugs/recover-refuses-sound-disks.md) | Fixed |
| [recovery-of-a-point-before-a-retirement-stops-half-way](bugs/recovery-of-a-point-before-a-retirement-stops-half-way.md) | Fixed |
| [refused-pack-hangs-serve-and-verify](bugs/refused-pack-hangs-serve-and-verify.md) | Fixed |
| [refused-page-stops-shipping-for-good](bugs/refused-page-stops-shipping-for-good.md) | Fixed |
| [refused-replacement-leaves-no-splitter](bugs/refused-replacement-leaves-no-splitter.md) | Fixed |
| [refused-rollback-keeps-clients-out](bugs/refused-rollback-keeps-clients-out.md) | Fixed |
| [repaired-copy-of-a-backlog-ships-at-a-crawl](bugs/repaired-copy-of-a-backlog-ships-at-a-crawl.md) | Fixed |
| [replace-without-etcd-freezes-the-host](bugs/replace-without-etcd-freezes-the-host.md) | Fixed |
| [replacement-beside-a-hung-fill-holds-every-client](bugs/replacement-beside-a-hung-fill-holds-every-client.md) | Fixed |
| [replacement-beside-a-hung-fill-pauses-other-volumes](bugs/replacement-beside-a-hung-fill-pauses-other-volumes.md) | Fixed |
| [replacement-drops-a-volume-whose-primary-answers](bugs/replacement-drops-a-volume-whose-primary-answers.md) | Fixed |
| [replacement-hangs-on-a-hung-primary](bugs/replacement-hangs-on-a-hung-primary.md) | Fixed |
| [replacement-refuses-some-disks-too-late](bugs/replacement-refuses-some-disks-too-late.md) | Fixed |
| [resize-outwaits-its-failed-volume](bugs/resize-outwaits-its-failed-volume.md) | Fixed |
| [restamped-labels-stop-a-new-cluster](bugs/restamped-labels-stop-a-new-cluster.md) | Fixed |
| [restore-onto-fails-on-an-unreadable-block](bugs/restore-onto-fails-on-an-unreadable-block.md) | Fixed |
| [retire-during-a-replacement-takes-the-disk](bugs/retire-during-a-replacement-takes-the-disk.md) | Fixed |
| [retire-waits-for-a-successor-that-left-the-volume-out](bugs/retire-waits-for-a-successor-that-left-the-volume-out.md) | Fixed |
| [rot-in-an-old-revocation-list-shuts-everyone-out](bugs/rot-in-an-old-revocation-list-shuts-everyone-out.md) | Fixed |
| [rotten-mark-shuts-etcd-off-for-good](bugs/rotten-mark-shuts-etcd-off-for-good.md) | Fixed |
| [running-serve-needs-a-leader-for-what-is-shipped](bugs/running-serve-needs-a-leader-for-what-is-shipped.md) | Fixed |
| [second-address-keeps-etcd-down](bugs/second-address-keeps-etcd-down.md) | Fixed |
| [second-rollback-is-undone-by-a-volume-it-left-out](bugs/second-rollback-is-undone-by-a-volume-it-left-out.md) | Fixed |
| [second-rollback-succeeds-and-serves-nothing](bugs/second-rollback-succeeds-and-serves-nothing.md) | Fixed |
| [second-upgrade-after-a-cancel-switches-unready-nodes](bugs/second-upgrade-after-a-cancel-switches-unready-nodes.md) | Fixed |
| [serve-never-stops-for-a-paused-client](bugs/serve-never-stops-for-a-paused-client.md) | Fixed |
| [settle-never-returns-after-a-failure](bugs/settle-never-returns-after-a-failure.md) | Fixed |
| [shipping-spins-when-the-store-is-ahead](bugs/shipping-spins-when-the-store-is-ahead.md) | Fixed |
| [silent-ipv6-stops-writes-though-ipv4-works](bugs/silent-ipv6-stops-writes-though-ipv4-works.md) | Fixed |
| [slow-store-stops-quiet-group](bugs/slow-store-stops-quiet-group.md) | Fixed |
| [small-backlog-of-many-groups-takes-gigabytes](bugs/small-backlog-of-many-groups-takes-gigabytes.md) | Fixed |
| [small-read-of-a-stuck-disk-stops-the-host](bugs/small-read-of-a-stuck-disk-stops-the-host.md) | Fixed |
| [small-zstd-files-take-gigabytes](bugs/small-zstd-files-take-gigabytes.md) | Fixed |
| [splitter-aborts-at-a-limit-of-threads](bugs/splitter-aborts-at-a-limit-of-threads.md) | Fixed |
| [splitter-takes-orders-from-a-deposed-leader](bugs/splitter-takes-orders-from-a-deposed-leader.md) | Fixed |
| [stale-standby-takes-over-at-the-switch-and-drops-a-volume](bugs/stale-standby-takes-over-at-the-switch-and-drops-a-volume.md) | Fixed |
| [stall-drops-live-clients-that-said-goodbye](bugs/stall-drops-live-clients-that-said-goodbye.md) | Fixed |
| [standby-never-steps-where-no-free-room-is-reported](bugs/standby-never-steps-where-no-free-room-is-reported.md) | Fixed |
| [standby-refuses-its-own-moment](bugs/standby-refuses-its-own-moment.md) | Fixed |
| [standby-sticks-at-a-moment-that-became-unproven](bugs/standby-sticks-at-a-moment-that-became-unproven.md) | Fixed |
| [standby-takes-a-date-from-a-fenced-cluster](bugs/standby-takes-a-date-from-a-fenced-cluster.md) | Fixed |
| [start-over-in-a-rollback-never-serves-again](bugs/start-over-in-a-rollback-never-serves-again.md) | Fixed |
| [store-outage-fails-a-running-fills-reads](bugs/store-outage-fails-a-running-fills-reads.md) | Fixed |
| [store-refuses-and-the-volume-is-left-out](bugs/store-refuses-and-the-volume-is-left-out.md) | Fixed |
| [store-without-its-disk-fails-served-reads](bugs/store-without-its-disk-fails-served-reads.md) | Fixed |
| [stuck-log-reader-stops-every-volume](bugs/stuck-log-reader-stops-every-volume.md) | Fixed |
| [tcp-clients-that-give-up-a-write-fill-the-splitter](bugs/tcp-clients-that-give-up-a-write-fill-the-splitter.md) | Fixed |
| [thaw-after-a-crash-waits-for-its-own-splitter](bugs/thaw-after-a-crash-waits-for-its-own-splitter.md) | Fixed |
| [three-ms-of-skew-refuses-times](bugs/three-ms-of-skew-refuses-times.md) | Fixed |
| [timed-out-thaw-kills-the-database-that-it-started](bugs/timed-out-thaw-kills-the-database-that-it-started.md) | Fixed |
| [tls-key-of-another-kind-shuts-every-client-out](bugs/tls-key-of-another-kind-shuts-every-client-out.md) | Fixed |
| [trim-fails-when-descriptors-are-short](bugs/trim-fails-when-descriptors-are-short.md) | Fixed |
| [two-nodes-of-one-name-stop-shipping](bugs/two-nodes-of-one-name-stop-shipping.md) | Fixed |
| [unrelated-dead-mount-keeps-devices-from-starting](bugs/unrelated-dead-mount-keeps-devices-from-starting.md) | Fixed |
| [upgrade-keeps-no-old-program-for-a-splitter-that-was-ever-reloaded](bugs/upgrade-keeps-no-old-program-for-a-splitter-that-was-ever-reloaded.md) | Fixed |
| [upgrade-waits-for-a-stopped-host](bugs/upgrade-waits-for-a-stopped-host.md) | Fixed |
| [used-names-fill-one-etcd-value](bugs/used-names-fill-one-etcd-value.md) | Fixed |
| [verify-never-ends-without-the-store](bugs/verify-never-ends-without-the-store.md) | Fixed |
| [very-slow-disk-keeps-getting-logs](bugs/very-slow-disk-keeps-getting-logs.md) | Fixed |
| [wide-group-cannot-be-adopted](bugs/wide-group-cannot-be-adopted.md) | Fixed |
| [wrong-release-of-etcd-costs-a-disk](bugs/wrong-release-of-etcd-costs-a-disk.md) | Fixed |
| [proxy-that-ends-long-uploads-stops-shipping](bugs/proxy-that-ends-long-uploads-stops-shipping.md) | Fixed |
| [etcd-certificates-expire-without-a-warning](bugs/etcd-certificates-expire-without-a-warning.md) | Fixed |
| [bucket-that-demands-an-encryption-header](bugs/bucket-that-demands-an-encryption-header.md) | Fixed |
| [store-with-only-first-listings-is-never-collected](bugs/store-with-only-first-listings-is-never-collected.md) | Fixed |
| [mirror-proof-downloads-a-frame-for-each-page](bugs/mirror-proof-downloads-a-frame-for-each-page.md) | Fixed |
| [mistyped-move-stops-a-silent-splitter](bugs/mistyped-move-stops-a-silent-splitter.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [watch-outlives-its-members-quorum](bugs/watch-outlives-its-members-quorum.md) | Fixed |
| [comparison-begins-again-on-another-node](bugs/comparison-begins-again-on-another-node.md) | Fixed |
| [guest-gets-errors-just-after-its-start](bugs/guest-gets-errors-just-after-its-start.md) | [Open](../docs/known-issues.md#hangs-and-outages) |
| [restore-without-etcd-takes-seconds](bugs/restore-without-etcd-takes-seconds.md) | Fixed |

## The rest

| Bug | State |
| --- | --- |
| [webhook-resolves-what-a-dead-node-hides](bugs/webhook-resolves-what-a-dead-node-hides.md) | [Open](../docs/known-issues.md#the-rest) |
| [teardown-hands-back-a-half-filled-disk](bugs/teardown-hands-back-a-half-filled-disk.md) | Fixed |
| [node-without-etcd-keeps-the-webhook](bugs/node-without-etcd-keeps-the-webhook.md) | [Open](../docs/known-issues.md#the-rest) |
| [empty-node-joins-a-second-etcd](bugs/empty-node-joins-a-second-etcd.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [failing-seeds-are-not-traced](bugs/failing-seeds-are-not-traced.md) | [Open](../docs/known-issues.md#the-rest) |
| [fault-model-overclaims](bugs/fault-model-overclaims.md) | [Open](../docs/known-issues.md#the-rest) |
| [deleted-clone-pins-its-source](bugs/deleted-clone-pins-its-source.md) | Fixed |
| [fill-of-a-sparse-volume-fills-the-file-system](bugs/fill-of-a-sparse-volume-fills-the-file-system.md) | Fixed |
| [fill-from-latest-opens-a-gap](bugs/fill-from-latest-opens-a-gap.md) | [Open](../docs/known-issues.md#the-rest) |
| [gap-of-a-bypass-begins-at-the-outage](bugs/gap-of-a-bypass-begins-at-the-outage.md) | Fixed |
| [planned-move-refuses-some-times](bugs/planned-move-refuses-some-times.md) | Fixed |
| [kill-before-dating-widens-a-gap](bugs/kill-before-dating-widens-a-gap.md) | [Open](../docs/known-issues.md#the-rest) |
| [lag-is-unknown-in-a-burst](bugs/lag-is-unknown-in-a-burst.md) | [Open](../docs/known-issues.md#the-rest) |
| [move-to-a-mirror-calls-accepted-loss-damage](bugs/move-to-a-mirror-calls-accepted-loss-damage.md) | [Open](../docs/known-issues.md#the-rest) |
| [onto-does-not-follow-a-reused-name](bugs/onto-does-not-follow-a-reused-name.md) | [Open](../docs/known-issues.md#the-rest) |
| [slow-group-shows-a-gap](bugs/slow-group-shows-a-gap.md) | [Open](../docs/known-issues.md#the-rest) |
| [unexplained-gaps](bugs/unexplained-gaps.md) | [Open](../docs/known-issues.md#the-rest) |
| [upgrade-promise-is-too-wide](bugs/upgrade-promise-is-too-wide.md) | [Open](../docs/known-issues.md#the-rest) |
| [absent-objects-leave-a-comparison-unproven](bugs/absent-objects-leave-a-comparison-unproven.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [failover-in-a-store-outage-hides-the-lag](bugs/failover-in-a-store-outage-hides-the-lag.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [held-back-latest-shows-protected](bugs/held-back-latest-shows-protected.md) | Fixed |
| [interrupted-check-leaves-moments-unproven](bugs/interrupted-check-leaves-moments-unproven.md) | Fixed |
| [lag-is-unknown-after-a-half-stored-commit](bugs/lag-is-unknown-after-a-half-stored-commit.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [overloaded-machine-misses-two-bounds](bugs/overloaded-machine-misses-two-bounds.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [standby-prints-a-protect-that-is-refused](bugs/standby-prints-a-protect-that-is-refused.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [upkeep-node-unused-lingers](bugs/upkeep-node-unused-lingers.md) | [Fixed in part](../docs/known-issues.md#the-rest) |
| [mended-store-and-a-failover-refuse-right-times](bugs/mended-store-and-a-failover-refuse-right-times.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [no-memory-is-called-damage](bugs/no-memory-is-called-damage.md) | [Fixed but for a limit](../docs/limits.md#what-no-design-could-mend) |
| [adopt-as-of-leaves-the-first-label-hidden](bugs/adopt-as-of-leaves-the-first-label-hidden.md) | Fixed |
| [adopt-fails-on-a-refused-label](bugs/adopt-fails-on-a-refused-label.md) | Fixed |
| [archived-packs-show-protected](bugs/archived-packs-show-protected.md) | Fixed |
| [bookmark-on-a-doubtful-moment-says-nothing](bugs/bookmark-on-a-doubtful-moment-says-nothing.md) | Fixed |
| [console-calls-a-spoiled-moment-restorable](bugs/console-calls-a-spoiled-moment-restorable.md) | Fixed |
| [console-cannot-restore-a-bookmark-after-a-clock-step](bugs/console-cannot-restore-a-bookmark-after-a-clock-step.md) | Fixed |
| [console-keeps-an-ended-warning](bugs/console-keeps-an-ended-warning.md) | Fixed |
| [console-says-untrue-things](bugs/console-says-untrue-things.md) | Fixed |
| [console-shows-untrue-details](bugs/console-shows-untrue-details.md) | Fixed |
| [cut-body-without-a-length-is-called-damage](bugs/cut-body-without-a-length-is-called-damage.md) | Fixed |
| [dead-tokens-are-listed-as-valid-and-fill-the-limit](bugs/dead-tokens-are-listed-as-valid-and-fill-the-limit.md) | Fixed |
| [doctor-passes-a-kit-that-it-never-opened](bugs/doctor-passes-a-kit-that-it-never-opened.md) | Fixed |
| [doctor-passes-useless-kit](bugs/doctor-passes-useless-kit.md) | Fixed |
| [drill-by-hand-ends-overdue-for-good](bugs/drill-by-hand-ends-overdue-for-good.md) | Fixed |
| [drill-from-store-needs-a-cluster](bugs/drill-from-store-needs-a-cluster.md) | Fixed |
| [etcd-member-exits-at-a-quick-second-start](bugs/etcd-member-exits-at-a-quick-second-start.md) | Fixed |
| [failed-recovery-leaves-no-report](bugs/failed-recovery-leaves-no-report.md) | Fixed |
| [failed-replacement-brings-a-retired-volume-back](bugs/failed-replacement-brings-a-retired-volume-back.md) | Fixed |
| [files-stop-at-128-volumes](bugs/files-stop-at-128-volumes.md) | Fixed |
| [fill-refuses-its-copy-after-a-trim](bugs/fill-refuses-its-copy-after-a-trim.md) | Fixed |
| [fill-whose-sums-found-no-room-refuses-its-target](bugs/fill-whose-sums-found-no-room-refuses-its-target.md) | Fixed |
| [full-journals-are-blamed-on-nodes](bugs/full-journals-are-blamed-on-nodes.md) | Fixed |
| [gc-fails-when-a-paused-node-overtakes-it](bugs/gc-fails-when-a-paused-node-overtakes-it.md) | Fixed |
| [gc-skips-a-pack-in-hand](bugs/gc-skips-a-pack-in-hand.md) | Fixed |
| [healing-from-an-adopted-mirror-reports-false-damage](bugs/healing-from-an-adopted-mirror-reports-false-damage.md) | Fixed |
| [history-shows-nothing-of-a-wipe](bugs/history-shows-nothing-of-a-wipe.md) | Fixed |
| [hundredth-warning-spreads-over-exact-bookmarks](bugs/hundredth-warning-spreads-over-exact-bookmarks.md) | Fixed |
| [hung-disk-shows-healthy](bugs/hung-disk-shows-healthy.md) | Fixed |
| [hung-new-volume-shows-protected](bugs/hung-new-volume-shows-protected.md) | Fixed |
| [idle-node-died-in-silence](bugs/idle-node-died-in-silence.md) | Fixed |
| [joined-stretches-take-exact-bookmarks](bugs/joined-stretches-take-exact-bookmarks.md) | Fixed |
| [killed-standby-names-a-moment-that-its-disks-lack](bugs/killed-standby-names-a-moment-that-its-disks-lack.md) | Fixed |
| [late-record-makes-a-right-host-side-with-the-store](bugs/late-record-makes-a-right-host-side-with-the-store.md) | Fixed |
| [late-reply-ages-a-restore-mark](bugs/late-reply-ages-a-restore-mark.md) | Fixed |
| [late-store-news-shows-green](bugs/late-store-news-shows-green.md) | Fixed |
| [listed-thinned-points-are-refused](bugs/listed-thinned-points-are-refused.md) | Fixed |
| [lost-list-of-points-names-collected-moments](bugs/lost-list-of-points-names-collected-moments.md) | Fixed |
| [missing-volume-shows-protected](bugs/missing-volume-shows-protected.md) | Fixed |
| [mount-hides-a-hybrid-iso](bugs/mount-hides-a-hybrid-iso.md) | Fixed |
| [mount-misreads-a-small-table-on-a-large-disk](bugs/mount-misreads-a-small-table-on-a-large-disk.md) | Fixed |
| [moved-fill-misses-a-gap-over-its-point](bugs/moved-fill-misses-a-gap-over-its-point.md) | Fixed |
| [name-under-localhost-asks-dns-for-each-request](bugs/name-under-localhost-asks-dns-for-each-request.md) | Fixed |
| [new-leader-is-called-failing](bugs/new-leader-is-called-failing.md) | Fixed |
| [node-renewed-at-once-stays-revoked](bugs/node-renewed-at-once-stays-revoked.md) | Fixed |
| [one-serve-stops-all-expiry](bugs/one-serve-stops-all-expiry.md) | Fixed |
| [one-small-pack-ends-checking-in-place](bugs/one-small-pack-ends-checking-in-place.md) | Fixed |
| [one-wrong-clock-hides-an-overdue-drill](bugs/one-wrong-clock-hides-an-overdue-drill.md) | Fixed |
| [operators-fill-leaves-its-pin](bugs/operators-fill-leaves-its-pin.md) | Fixed |
| [pack-from-an-empty-store-is-needed](bugs/pack-from-an-empty-store-is-needed.md) | Fixed |
| [paused-follower-and-a-stalled-leader-refuse-right-times](bugs/paused-follower-and-a-stalled-leader-refuse-right-times.md) | Fixed |
| [paused-machine-makes-a-later-groups-times-refused](bugs/paused-machine-makes-a-later-groups-times-refused.md) | Fixed |
| [pinning-needs-the-store](bugs/pinning-needs-the-store.md) | Fixed |
| [pins-at-once-refuse-each-other](bugs/pins-at-once-refuse-each-other.md) | Fixed |
| [plan-ignores-the-nodes-cores](bugs/plan-ignores-the-nodes-cores.md) | Fixed |
| [plan-is-more-hopeful-than-measured](bugs/plan-is-more-hopeful-than-measured.md) | Fixed |
| [points-under-wrong-clocks-are-named-nowhere](bugs/points-under-wrong-clocks-are-named-nowhere.md) | Fixed |
| [power-cut-is-taken-for-an-outside-change](bugs/power-cut-is-taken-for-an-outside-change.md) | Fixed |
| [quick-drill-by-hand-raises-a-false-overdue](bugs/quick-drill-by-hand-raises-a-false-overdue.md) | Fixed |
| [recovery-passes-while-no-volume-is-served](bugs/recovery-passes-while-no-volume-is-served.md) | Fixed |
| [refused-pack-slows-readers-after-healing](bugs/refused-pack-slows-readers-after-healing.md) | Fixed |
| [refused-volume-still-shows-protected](bugs/refused-volume-still-shows-protected.md) | Fixed |
| [regular-gc-turns-scrub-off](bugs/regular-gc-turns-scrub-off.md) | Fixed |
| [remade-group-gets-the-old-ones-drill](bugs/remade-group-gets-the-old-ones-drill.md) | Fixed |
| [renewal-hides-an-upkeep-nodes-expiry](bugs/renewal-hides-an-upkeep-nodes-expiry.md) | Fixed |
| [renewal-not-installed-silences-warning](bugs/renewal-not-installed-silences-warning.md) | Fixed |
| [repeated-restore-passes-a-changed-image](bugs/repeated-restore-passes-a-changed-image.md) | Fixed |
| [replaced-subvolume-shows-no-trouble](bugs/replaced-subvolume-shows-no-trouble.md) | Fixed |
| [replacement-cannot-widen-its-address](bugs/replacement-cannot-widen-its-address.md) | Fixed |
| [report-misses-an-outage-across-two-minutes](bugs/report-misses-an-outage-across-two-minutes.md) | Fixed |
| [report-says-met-without-protection](bugs/report-says-met-without-protection.md) | Fixed |
| [restart-after-from-calls-a-right-disk-wrong](bugs/restart-after-from-calls-a-right-disk-wrong.md) | Fixed |
| [restore-all-without-etcd-fails-on-a-deleted-group](bugs/restore-all-without-etcd-fails-on-a-deleted-group.md) | Fixed |
| [restore-killed-while-naming-cannot-go-on](bugs/restore-killed-while-naming-cannot-go-on.md) | Fixed |
| [restore-onto-two-names-of-a-file-cuts-it](bugs/restore-onto-two-names-of-a-file-cuts-it.md) | Fixed |
| [restored-device-makes-history-suspect](bugs/restored-device-makes-history-suspect.md) | Fixed |
| [reverted-leaders-own-write-opens-a-gap](bugs/reverted-leaders-own-write-opens-a-gap.md) | Fixed |
| [revoked-node-shows-healthy](bugs/revoked-node-shows-healthy.md) | Fixed |
| [rollback-refused-after-a-device-grew](bugs/rollback-refused-after-a-device-grew.md) | Fixed |
| [rollback-without-etcd-blames-the-store](bugs/rollback-without-etcd-blames-the-store.md) | Fixed |
| [rotten-object-is-never-healed](bugs/rotten-object-is-never-healed.md) | Fixed |
| [scheduled-bookmarks-fail-in-silence](bugs/scheduled-bookmarks-fail-in-silence.md) | Fixed |
| [second-pause-refuses-all-since-the-first](bugs/second-pause-refuses-all-since-the-first.md) | Fixed |
| [shipped-gap-needs-a-leader](bugs/shipped-gap-needs-a-leader.md) | Fixed |
| [slow-answer-leaves-a-change-undated](bugs/slow-answer-leaves-a-change-undated.md) | Fixed |
| [slow-node-stores-a-clone-again](bugs/slow-node-stores-a-clone-again.md) | Fixed |
| [slow-opening-keeps-a-group-unprotected-after-a-retire](bugs/slow-opening-keeps-a-group-unprotected-after-a-retire.md) | Fixed |
| [stale-guess-opens-a-dispute-of-clocks](bugs/stale-guess-opens-a-dispute-of-clocks.md) | Fixed |
| [standby-ignores-onto-after-a-look-at-an-earlier-point](bugs/standby-ignores-onto-after-a-look-at-an-earlier-point.md) | Fixed |
| [status-beside-a-deletion](bugs/status-beside-a-deletion.md) | Fixed |
| [status-blames-etcd-for-one-nodes-link](bugs/status-blames-etcd-for-one-nodes-link.md) | Fixed |
| [status-calls-an-etcd-that-went-back-down](bugs/status-calls-an-etcd-that-went-back-down.md) | Fixed |
| [unproven-start-is-neither-marked-nor-audited](bugs/unproven-start-is-neither-marked-nor-audited.md) | Fixed |
| [untrue-words-in-the-manual](bugs/untrue-words-in-the-manual.md) | Fixed |
| [upgrade-copies-every-volume-inside-a-gap](bugs/upgrade-copies-every-volume-inside-a-gap.md) | Fixed |
| [verify-blames-a-sound-state-directory](bugs/verify-blames-a-sound-state-directory.md) | Fixed |
| [wait-shipped-names-a-refused-time](bugs/wait-shipped-names-a-refused-time.md) | Fixed |
| [warnings-on-sound-moments](bugs/warnings-on-sound-moments.md) | Fixed |
| [refused-keys-start-a-storm-of-requests](bugs/refused-keys-start-a-storm-of-requests.md) | Fixed |
| [qcow2-primary-is-taken-without-a-word](bugs/qcow2-primary-is-taken-without-a-word.md) | Fixed |
| [restore-onto-needs-a-writable-var-tmp](bugs/restore-onto-needs-a-writable-var-tmp.md) | Fixed |
| [splitter-as-first-process-keeps-zombies](bugs/splitter-as-first-process-keeps-zombies.md) | Fixed |
| [restore-outgrows-its-containers-memory](bugs/restore-outgrows-its-containers-memory.md) | Fixed |
| [repeated-bookmark-is-called-unmade](bugs/repeated-bookmark-is-called-unmade.md) | [Open](../docs/known-issues.md#the-rest) |
| [from-latest-refuses-after-a-late-write](bugs/from-latest-refuses-after-a-late-write.md) | [Open](../docs/known-issues.md#the-rest) |
| [slow-attack-on-btrfs-raises-no-alert](bugs/slow-attack-on-btrfs-raises-no-alert.md) | [Open](../docs/known-issues.md#the-rest) |
| [hosts-absence-costs-sound-moments](bugs/hosts-absence-costs-sound-moments.md) | Fixed |
| [standstill-doubts-what-was-read-before](bugs/standstill-doubts-what-was-read-before.md) | Fixed |
| [paused-host-costs-its-pause](bugs/paused-host-costs-its-pause.md) | [Open](../docs/known-issues.md#the-rest) |
| [as-of-in-an-unlocked-mirror-is-called-damaged](bugs/as-of-in-an-unlocked-mirror-is-called-damaged.md) | [Open](../docs/known-issues.md#the-rest) |
| [added-fill-says-too-little](bugs/added-fill-says-too-little.md) | Fixed |
| [failing-webhook-needs-no-attention](bugs/failing-webhook-needs-no-attention.md) | Fixed |
| [release-puts-a-guest-on-a-half-filled-disk](bugs/release-puts-a-guest-on-a-half-filled-disk.md) | Fixed |
| [vm-commands-delete-an-overlay-that-has-writes](bugs/vm-commands-delete-an-overlay-that-has-writes.md) | [Fixed in part](../docs/known-issues.md#lost-data) |
| [half-released-guest-has-exact-points](bugs/half-released-guest-has-exact-points.md) | Fixed |
| [paused-node-shrinks-a-volume-again](bugs/paused-node-shrinks-a-volume-again.md) | Fixed |
| [finisher-writes-for-a-long-stopped-splitter](bugs/finisher-writes-for-a-long-stopped-splitter.md) | Fixed |
| [handover-in-a-first-copy-loses-its-sums](bugs/handover-in-a-first-copy-loses-its-sums.md) | [Open](../docs/known-issues.md#the-rest) |
| [joined-stretches-refuse-sound-moments](bugs/joined-stretches-refuse-sound-moments.md) | [Open](../docs/known-issues.md#the-rest) |
