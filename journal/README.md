# The journal

Each file here tells of one design decision or one bug: what was tried, what was measured, and why it ended as it did.
This page lists the bugs. The [README](../README.md#known-issues) says how to avoid the open ones, and what is left of those that are fixed in part.

| Kind | Open | Fixed in part | Fixed |
| --- | --- | --- | --- |
| [Lost data](#lost-data) | 2 | 14 | 78 |
| [Wrong answers](#wrong-answers) | 5 | 18 | 74 |
| [Access](#access) | 1 | 7 | 21 |
| [Hangs and outages](#hangs-and-outages) | 6 | 10 | 61 |
| [The rest](#the-rest) | 6 | 6 | 49 |

## Lost data

| Bug | State |
| --- | --- |
| [dd-after-rewritten-pages-is-rolled-forward-over](bug-dd-after-rewritten-pages-is-rolled-forward-over.md) | Open |
| [one-etcd-disk-lost-in-a-restart-loses-etcd](bug-one-etcd-disk-lost-in-a-restart-loses-etcd.md) | Open |
| [device-put-back-with-dd-is-rolled-forward-over](bug-device-put-back-with-dd-is-rolled-forward-over.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [fill-trusts-its-state-folder](bug-fill-trusts-its-state-folder.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [hollowed-pack-goes-to-an-empty-store](bug-hollowed-pack-goes-to-an-empty-store.md) | [Fixed in part](../README.md#lost-data) |
| [late-etcd-member-loses-saved-writes](bug-late-etcd-member-loses-saved-writes.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [lost-write-on-a-known-page-stops-the-roll-forward](bug-lost-write-on-a-known-page-stops-the-roll-forward.md) | [Fixed in part](../README.md#lost-data) |
| [mend-spoils-points-though-the-object-returns](bug-mend-spoils-points-though-the-object-returns.md) | [Fixed in part](../README.md#lost-data) |
| [node-reverted-with-its-memory-cuts-the-log-short](bug-node-reverted-with-its-memory-cuts-the-log-short.md) | [Fixed in part](../README.md#lost-data) |
| [old-journal-opens-a-false-gap-after-adopt](bug-old-journal-opens-a-false-gap-after-adopt.md) | [Fixed in part](../README.md#lost-data) |
| [pack-with-gzip-is-not-rebuilt](bug-pack-with-gzip-is-not-rebuilt.md) | [Fixed in part](../README.md#lost-data) |
| [rebuilt-pack-goes-to-an-empty-store](bug-rebuilt-pack-goes-to-an-empty-store.md) | [Fixed in part](../README.md#lost-data) |
| [reverted-node-reuses-shipped-positions](bug-reverted-node-reuses-shipped-positions.md) | [Fixed in part](../README.md#lost-data) |
| [roll-forward-over-a-direct-write](bug-roll-forward-over-a-direct-write.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [roster-makes-an-empty-bucket-pass-for-ours](bug-roster-makes-an-empty-bucket-pass-for-ours.md) | [Fixed in part](../README.md#lost-data) |
| [thinning-keeps-a-spoiled-point-and-drops-whole-ones](bug-thinning-keeps-a-spoiled-point-and-drops-whole-ones.md) | [Fixed in part](../README.md#lost-data) |
| [absent-base-loses-its-bases](bug-absent-base-loses-its-bases.md) | Fixed |
| [added-volume-hides-saved-writes](bug-added-volume-hides-saved-writes.md) | Fixed |
| [address-of-dead-node-reused](bug-address-of-dead-node-reused.md) | Fixed |
| [adopt-as-of-destroys-plain-bucket](bug-adopt-as-of-destroys-plain-bucket.md) | Fixed |
| [adopt-as-of-takes-older-history](bug-adopt-as-of-takes-older-history.md) | Fixed |
| [adopt-drops-group-whose-catalogues-are-away](bug-adopt-drops-group-whose-catalogues-are-away.md) | Fixed |
| [alarm-pin-expires-while-off](bug-alarm-pin-expires-while-off.md) | Fixed |
| [alarm-pins-a-moment-that-has-expired](bug-alarm-pins-a-moment-that-has-expired.md) | Fixed |
| [attach-of-a-past-moment-takes-the-live-device](bug-attach-of-a-past-moment-takes-the-live-device.md) | Fixed |
| [bisect-begun-without-etcd-loses-its-range](bug-bisect-begun-without-etcd-loses-its-range.md) | Fixed |
| [busy-device-that-fails-a-sync-loses-saved-writes](bug-busy-device-that-fails-a-sync-loses-saved-writes.md) | Fixed |
| [client-slips-into-a-rollback](bug-client-slips-into-a-rollback.md) | Fixed |
| [clock-step-loses-a-periods-point](bug-clock-step-loses-a-periods-point.md) | Fixed |
| [clock-step-strands-a-fill](bug-clock-step-strands-a-fill.md) | Fixed |
| [copies-stay-in-one-rack](bug-copies-stay-in-one-rack.md) | Fixed |
| [crash-in-a-resize-hides-a-direct-write](bug-crash-in-a-resize-hides-a-direct-write.md) | Fixed |
| [dead-clients-late-proof-lands-over-a-standbys](bug-dead-clients-late-proof-lands-over-a-standbys.md) | Fixed |
| [dead-clients-write-lands-over-a-later-one](bug-dead-clients-write-lands-over-a-later-one.md) | Fixed |
| [dead-clients-write-lands-over-a-standbys-in-a-fill](bug-dead-clients-write-lands-over-a-standbys-in-a-fill.md) | Fixed |
| [dead-tcp-clients-write-lands-over-a-standbys](bug-dead-tcp-clients-write-lands-over-a-standbys.md) | Fixed |
| [default-export-becomes-another-volume](bug-default-export-becomes-another-volume.md) | Fixed |
| [disk-that-wrote-alone-is-called-stale](bug-disk-that-wrote-alone-is-called-stale.md) | Fixed |
| [etcd-recovery-takes-an-added-volume-away](bug-etcd-recovery-takes-an-added-volume-away.md) | Fixed |
| [failed-state-disk-drops-saved-writes](bug-failed-state-disk-drops-saved-writes.md) | Fixed |
| [failed-write-back-is-taken-for-an-outside-write](bug-failed-write-back-is-taken-for-an-outside-write.md) | Fixed |
| [fill-is-stranded-by-a-handover](bug-fill-is-stranded-by-a-handover.md) | Fixed |
| [fill-takes-the-old-disk-for-its-target](bug-fill-takes-the-old-disk-for-its-target.md) | Fixed |
| [fill-undoes-writes-of-a-client-that-reconnects](bug-fill-undoes-writes-of-a-client-that-reconnects.md) | Fixed |
| [filled-device-is-called-stale](bug-disk-that-wrote-alone-is-called-stale.md) | Fixed |
| [finished-fill-cuts-a-grown-volume](bug-finished-fill-cuts-a-grown-volume.md) | Fixed |
| [gc-deletes-a-base-of-a-new-commit](bug-gc-deletes-a-base-of-a-new-commit.md) | Fixed |
| [gc-takes-a-pinned-bookmark-behind-an-absent-segment](bug-gc-takes-a-pinned-bookmark-behind-an-absent-segment.md) | Fixed |
| [grown-device-is-not-rolled-forward](bug-grown-device-is-not-rolled-forward.md) | Fixed |
| [hold-ends-and-gc-deletes-a-needed-base](bug-hold-ends-and-gc-deletes-a-needed-base.md) | Fixed |
| [interrupted-unpin-undoes-an-operators-pin](bug-interrupted-unpin-undoes-an-operators-pin.md) | Fixed |
| [io-error-is-taken-for-loss](bug-io-error-is-taken-for-loss.md) | Fixed |
| [late-adopt-as-of-hides-new-history](bug-late-adopt-as-of-hides-new-history.md) | Fixed |
| [long-fill-goes-on-over-a-target-that-lost-writes](bug-long-fill-goes-on-over-a-target-that-lost-writes.md) | Fixed |
| [longer-keep-all-drops-thinned-points](bug-longer-keep-all-drops-thinned-points.md) | Fixed |
| [lost-state-directory-drops-saved-writes](bug-lost-state-directory-drops-saved-writes.md) | Fixed |
| [maintenance-page-is-taken-for-an-upload](bug-maintenance-page-is-taken-for-an-upload.md) | Fixed |
| [mount-replays-the-live-journal](bug-mount-replays-the-live-journal.md) | Fixed |
| [move-in-a-gap-group-voids-the-groups-history](bug-move-in-a-gap-group-voids-the-groups-history.md) | Fixed |
| [new-cluster-collects-an-unlabelled-bucket](bug-new-cluster-collects-an-unlabelled-bucket.md) | Fixed |
| [node-left-on-the-old-release-erases-bookmarks](bug-node-left-on-the-old-release-erases-bookmarks.md) | Fixed |
| [node-reverted-with-its-memory-overwrites-packs](bug-node-reverted-with-its-memory-overwrites-packs.md) | Fixed |
| [old-nodes-join-a-cluster-that-never-listed-them](bug-old-nodes-join-a-cluster-that-never-listed-them.md) | Fixed |
| [one-node-ships-to-the-old-bucket](bug-one-node-ships-to-the-old-bucket.md) | Fixed |
| [onto-asks-before-it-warns](bug-onto-asks-before-it-warns.md) | Fixed |
| [paused-etcd-member-needs-no-witness](bug-paused-etcd-member-needs-no-witness.md) | Fixed |
| [paused-node-replays-an-old-command](bug-paused-node-replays-an-old-command.md) | Fixed |
| [power-cut-in-first-copy-loses-saved-writes](bug-power-cut-in-first-copy-loses-saved-writes.md) | Fixed |
| [readers-that-start-together-lose-their-moments](bug-readers-that-start-together-lose-their-moments.md) | Fixed |
| [rebuild-deletes-a-sound-pack-that-the-store-withheld](bug-rebuild-deletes-a-sound-pack-that-the-store-withheld.md) | Fixed |
| [rebuild-replaces-sound-pack-with-misfit](bug-rebuild-replaces-sound-pack-with-misfit.md) | Fixed |
| [refused-resize-blinds-the-next-start](bug-refused-resize-blinds-the-next-start.md) | Fixed |
| [relisted-points-drop-pinned-bookmark](bug-relisted-points-drop-pinned-bookmark.md) | Fixed |
| [remounted-primary-loses-saved-writes-while-the-store-is-down](bug-remounted-primary-loses-saved-writes-while-the-store-is-down.md) | Fixed |
| [replaced-primary-is-only-a-log-line](bug-replaced-primary-is-only-a-log-line.md) | Fixed |
| [resize-zeroes-a-grown-device-unasked](bug-resize-zeroes-a-grown-device-unasked.md) | Fixed |
| [restart-of-nodes-hides-a-direct-write](bug-restart-of-nodes-hides-a-direct-write.md) | Fixed |
| [restoring-a-host-voids-a-pinned-bookmark](bug-restoring-a-host-voids-a-pinned-bookmark.md) | Fixed |
| [retire-in-a-gap-group-drops-the-last-writes](bug-retire-in-a-gap-group-drops-the-last-writes.md) | Fixed |
| [retire-voids-other-hosts-shipped-writes](bug-retire-voids-other-hosts-shipped-writes.md) | Fixed |
| [rollback-beside-a-stopped-added-volume-loses-its-undo](bug-rollback-beside-a-stopped-added-volume-loses-its-undo.md) | Fixed |
| [rollback-loses-its-target-at-its-question](bug-rollback-loses-its-target-at-its-question.md) | Fixed |
| [rollback-over-damaged-history-cannot-be-undone](bug-rollback-over-damaged-history-cannot-be-undone.md) | Fixed |
| [shrink-beside-a-stopped-gap-host](bug-shrink-beside-a-stopped-gap-host.md) | Fixed |
| [shrink-does-not-wait-for-a-comparison](bug-shrink-does-not-wait-for-a-comparison.md) | Fixed |
| [shrink-in-a-gap-cuts-what-no-point-has](bug-shrink-in-a-gap-cuts-what-no-point-has.md) | Fixed |
| [shrink-over-damaged-history-cuts-the-only-copy](bug-shrink-over-damaged-history-cuts-the-only-copy.md) | Fixed |
| [start-over-discards-a-busy-groups-history](bug-start-over-discards-a-busy-groups-history.md) | Fixed |
| [start-over-drops-writes-of-a-host-that-is-off](bug-start-over-drops-writes-of-a-host-that-is-off.md) | Fixed |
| [switch-to-gap-lets-a-snapshot-void-points](bug-switch-to-gap-lets-a-snapshot-void-points.md) | Fixed |
| [unpin-in-a-script-drops-the-point](bug-unpin-in-a-script-drops-the-point.md) | Fixed |
| [unwritten-fill-overwrites-another-disk](bug-unwritten-fill-overwrites-another-disk.md) | Fixed |
| [writes-shipped-to-a-briefly-empty-store-are-lost](bug-writes-shipped-to-a-briefly-empty-store-are-lost.md) | Fixed |
| [zeroed-range-comes-back-on-a-device](bug-zeroed-range-comes-back-on-a-device.md) | Fixed |

## Wrong answers

| Bug | State |
| --- | --- |
| [copied-stale-disk-becomes-latest](bug-copied-stale-disk-becomes-latest.md) | Open, [without a known fix](../README.md#without-a-known-fix) |
| [paused-leader-beside-a-restarted-node-mislabels-history](bug-paused-leader-beside-a-restarted-node-mislabels-history.md) | Open |
| [returned-copy-hides-a-lost-catalogue](bug-returned-copy-hides-a-lost-catalogue.md) | Open |
| [stale-copy-passes-after-a-trim](bug-stale-copy-passes-after-a-trim.md) | Open, [without a known fix](../README.md#without-a-known-fix) |
| [upgrade-serves-moments-of-a-stopped-gap-host](bug-upgrade-serves-moments-of-a-stopped-gap-host.md) | Open |
| [clocks-wrong-across-a-restart-mislabel-history](bug-clocks-wrong-across-a-restart-mislabel-history.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [deleted-groups-leader-answers-to-its-name](bug-deleted-groups-leader-answers-to-its-name.md) | [Fixed in part](../README.md#wrong-answers) |
| [group-without-catalogues-passes-check](bug-group-without-catalogues-passes-check.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [killed-fill-is-rolled-forward-over](bug-killed-fill-is-rolled-forward-over.md) | [Fixed in part](../README.md#wrong-answers) |
| [leaderless-restore-ignores-an-unshipped-gap](bug-leaderless-restore-ignores-an-unshipped-gap.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [lost-catalogue-while-deletes-fail](bug-lost-catalogue-while-deletes-fail.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [lost-served-note-hides-a-loss](bug-lost-served-note-hides-a-loss.md) | [Fixed in part](../README.md#wrong-answers) |
| [one-nodes-jump-moves-the-clusters-time](bug-one-nodes-jump-moves-the-clusters-time.md) | [Fixed in part](../README.md#wrong-answers) |
| [paused-machine-mislabels-history](bug-paused-machine-mislabels-history.md) | [Fixed in part](../README.md#wrong-answers) |
| [recopy-hides-an-outside-write](bug-recopy-hides-an-outside-write.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [relisted-points-bring-back-collected-moments](bug-relisted-points-bring-back-collected-moments.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [restore-onto-a-thin-device-is-undone](bug-restore-onto-a-thin-device-is-undone.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [restore-onto-after-a-kill-is-undone](bug-restore-onto-after-a-kill-is-undone.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [restore-under-a-fast-clock-lets-a-stale-device-pass](bug-restore-under-a-fast-clock-lets-a-stale-device-pass.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [rollback-ignores-a-known-writer](bug-rollback-ignores-a-known-writer.md) | [Fixed in part](../README.md#wrong-answers) |
| [stale-disk-passes-after-a-log-replay](bug-stale-disk-passes-after-a-log-replay.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [thaw-outlives-its-crashed-splitter](bug-thaw-outlives-its-crashed-splitter.md) | [Fixed in part](../README.md#wrong-answers) |
| [touched-stale-disk-becomes-latest](bug-touched-stale-disk-becomes-latest.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [a-while-ago-counts-a-clock-correction](bug-a-while-ago-counts-a-clock-correction.md) | Fixed |
| [bad-sector-ends-the-weekly-comparisons](bug-bad-sector-ends-the-weekly-comparisons.md) | Fixed |
| [bisect-loses-its-range-to-retention](bug-bisect-loses-its-range-to-retention.md) | Fixed |
| [bisect-names-a-moment-that-never-passed](bug-bisect-names-a-moment-that-never-passed.md) | Fixed |
| [change-in-the-upgrades-stop-opens-its-gap-too-late](bug-change-in-the-upgrades-stop-opens-its-gap-too-late.md) | Fixed |
| [clocks-wrong-in-two-steps-mislabel-history](bug-clocks-wrong-in-two-steps-mislabel-history.md) | Fixed |
| [console-picks-another-moment](bug-console-picks-another-moment.md) | Fixed |
| [dead-gap-host-goes-unseen-after-a-clock-correction](bug-dead-gap-host-goes-unseen-after-a-clock-correction.md) | Fixed |
| [deposed-leader-hides-a-gap-from-readers](bug-deposed-leader-hides-a-gap-from-readers.md) | Fixed |
| [diff-leaves-out-ranges](bug-diff-leaves-out-ranges.md) | Fixed |
| [drill-passes-as-its-brackets-are-dropped](bug-drill-passes-as-its-brackets-are-dropped.md) | Fixed |
| [drill-passes-on-an-old-point](bug-drill-passes-on-an-old-point.md) | Fixed |
| [fenced-cluster-without-etcd-restores-the-adopters-bytes](bug-fenced-cluster-without-etcd-restores-the-adopters-bytes.md) | Fixed |
| [fill-begun-before-the-upgrade-serves-the-old-disk](bug-fill-begun-before-the-upgrade-serves-the-old-disk.md) | Fixed |
| [fill-serves-what-its-target-dropped](bug-fill-serves-what-its-target-dropped.md) | Fixed |
| [fill-takes-the-old-disk-after-a-log-replay](bug-fill-takes-the-old-disk-after-a-log-replay.md) | Fixed |
| [finished-fill-marks-a-stale-disk](bug-finished-fill-marks-a-stale-disk.md) | Fixed |
| [finished-fill-serves-the-old-disk](bug-finished-fill-serves-the-old-disk.md) | Fixed |
| [finished-fill-takes-the-damaged-old-disk-after-a-replay](bug-finished-fill-takes-the-damaged-old-disk-after-a-replay.md) | Fixed |
| [frozen-bookmark-skips-a-replaced-splitter](bug-frozen-bookmark-skips-a-replaced-splitter.md) | Fixed |
| [gap-is-too-short-after-a-clock-correction](bug-gap-is-too-short-after-a-clock-correction.md) | Fixed |
| [gigabits-are-read-as-gigabytes](bug-gigabits-are-read-as-gigabytes.md) | Fixed |
| [group-made-under-slow-clocks-gives-later-writes](bug-group-made-under-slow-clocks-gives-later-writes.md) | Fixed |
| [grown-devices-last-page-parts-from-history](bug-grown-devices-last-page-parts-from-history.md) | Fixed |
| [half-rolled-back-primary-is-served](bug-half-rolled-back-primary-is-served.md) | Fixed |
| [lag-forgets-writes-lost-with-journals](bug-lag-forgets-writes-lost-with-journals.md) | Fixed |
| [lag-stays-zero-after-clocks-were-ahead](bug-lag-stays-zero-after-clocks-were-ahead.md) | Fixed |
| [latest-is-an-earlier-runs-moment](bug-latest-is-an-earlier-runs-moment.md) | Fixed |
| [live-leader-without-etcd-hides-its-gap](bug-live-leader-without-etcd-hides-its-gap.md) | Fixed |
| [lone-start-and-a-clock-step-hide-the-gap](bug-lone-start-and-a-clock-step-hide-the-gap.md) | Fixed |
| [lost-rollback-goes-to-another-moment](bug-lost-rollback-goes-to-another-moment.md) | Fixed |
| [moment-before-power-cut-called-lost](bug-moment-before-power-cut-called-lost.md) | Fixed |
| [mount-calls-damage-no-file-system](bug-mount-calls-damage-no-file-system.md) | Fixed |
| [mount-shows-a-dead-file-system-under-lvm](bug-mount-shows-a-dead-file-system-under-lvm.md) | Fixed |
| [mount-shows-a-file-system-from-before-the-partitions](bug-mount-shows-a-file-system-from-before-the-partitions.md) | Fixed |
| [native-aio-write-goes-unseen](bug-native-aio-write-goes-unseen.md) | Fixed |
| [one-primary-on-btrfs-blinds-the-splitter](bug-one-primary-on-btrfs-blinds-the-splitter.md) | Fixed |
| [one-slow-clock-of-two-mislabels-history](bug-one-slow-clock-of-two-mislabels-history.md) | Fixed |
| [outside-write-in-a-cut-and-a-clock-correction](bug-outside-write-in-a-cut-and-a-clock-correction.md) | Fixed |
| [outside-write-in-a-cut-gets-a-late-gap](bug-outside-write-in-a-cut-gets-a-late-gap.md) | Fixed |
| [paused-node-replays-a-passed-drill](bug-paused-node-replays-a-passed-drill.md) | Fixed |
| [point-served-without-etcd-changes-later](bug-point-served-without-etcd-changes-later.md) | Fixed |
| [qemu-copies-a-served-moment-wrongly](bug-qemu-copies-a-served-moment-wrongly.md) | Fixed |
| [readers-ignore-a-withheld-moment](bug-readers-ignore-a-withheld-moment.md) | Fixed |
| [repeated-clock-jump-lifts-a-refusal-for-good](bug-repeated-clock-jump-lifts-a-refusal-for-good.md) | Fixed |
| [replacement-forgets-a-known-writer](bug-replacement-forgets-a-known-writer.md) | Fixed |
| [resize-of-a-grown-file-parts-history](bug-resize-of-a-grown-file-parts-history.md) | Fixed |
| [restarted-tcp-client-reads-under-a-dead-ones-writes](bug-restarted-tcp-client-reads-under-a-dead-ones-writes.md) | Fixed |
| [restore-all-leaves-out-a-group](bug-restore-all-leaves-out-a-group.md) | Fixed |
| [restore-all-leaves-out-a-remade-group](bug-restore-all-leaves-out-a-remade-group.md) | Fixed |
| [resume-trusts-partial-image](bug-resume-trusts-partial-image.md) | Fixed |
| [reused-bookmark-name-gives-the-deleted-moment](bug-reused-bookmark-name-gives-the-deleted-moment.md) | Fixed |
| [rollback-does-not-wait-for-a-comparison](bug-rollback-does-not-wait-for-a-comparison.md) | Fixed |
| [rollback-keeps-a-regrown-devices-leftovers](bug-rollback-keeps-a-regrown-devices-leftovers.md) | Fixed |
| [rollback-keeps-foreign-bytes](bug-rollback-keeps-foreign-bytes.md) | Fixed |
| [rollback-tears-a-group](bug-rollback-tears-a-group.md) | Fixed |
| [running-old-splitter-becomes-latest-at-failback](bug-running-old-splitter-becomes-latest-at-failback.md) | Fixed |
| [second-clock-jump-unrefuses-wrong-times](bug-second-clock-jump-unrefuses-wrong-times.md) | Fixed |
| [serve-misses-a-gap-after-a-failover](bug-serve-misses-a-gap-after-a-failover.md) | Fixed |
| [several-groups-count-a-clock-correction](bug-several-groups-count-a-clock-correction.md) | Fixed |
| [skipped-rollback-leaves-a-torn-group-protected](bug-skipped-rollback-leaves-a-torn-group-protected.md) | Fixed |
| [slow-clocks-mended-by-a-reboot-give-later-writes](bug-slow-clocks-mended-by-a-reboot-give-later-writes.md) | Fixed |
| [slow-clocks-mended-by-two-reboots-give-later-writes](bug-slow-clocks-mended-by-two-reboots-give-later-writes.md) | Fixed |
| [stale-disk-passes-after-a-rollback](bug-stale-disk-passes-after-a-rollback.md) | Fixed |
| [stopped-gap-host-writes-alone](bug-stopped-gap-host-writes-alone.md) | Fixed |
| [store-3-s-off-hides-a-spell-of-slow-clocks](bug-store-3-s-off-hides-a-spell-of-slow-clocks.md) | Fixed |
| [store-check-cries-damage-after-gc](bug-store-check-cries-damage-after-gc.md) | Fixed |
| [store-mended-first-leaves-a-wrong-spell-restorable](bug-store-mended-first-leaves-a-wrong-spell-restorable.md) | Fixed |
| [store-restore-misses-a-gap](bug-store-restore-misses-a-gap.md) | Fixed |
| [unfinished-fill-goes-on-over-a-wiped-target](bug-unfinished-fill-goes-on-over-a-wiped-target.md) | Fixed |
| [unread-page-hides-the-age-of-a-change](bug-unread-page-hides-the-age-of-a-change.md) | Fixed |
| [waiting-client-is-told-of-an-empty-volume](bug-waiting-client-is-told-of-an-empty-volume.md) | Fixed |
| [write-through-the-whole-disk-goes-unseen](bug-write-through-the-whole-disk-goes-unseen.md) | Fixed |
| [writes-made-alone-lose-their-gap](bug-writes-made-alone-lose-their-gap.md) | Fixed |

## Access

| Bug | State |
| --- | --- |
| [restarted-fast-node-deletes-live-tokens](bug-restarted-fast-node-deletes-live-tokens.md) | Open |
| [etcd-member-without-its-companion-admits-the-revoked](bug-etcd-member-without-its-companion-admits-the-revoked.md) | [Fixed in part](../README.md#access) |
| [failing-listings-stop-revocations](bug-failing-listings-stop-revocations.md) | [Fixed in part](../README.md#access) |
| [one-fast-clock-erases-everyones-tokens](bug-one-fast-clock-erases-everyones-tokens.md) | [Fixed in part](../README.md#access) |
| [one-lost-object-forgets-every-revocation](bug-one-lost-object-forgets-every-revocation.md) | [Fixed in part](../README.md#access) |
| [renewed-config-of-a-revoked-node-keeps-etcd](bug-renewed-config-of-a-revoked-node-keeps-etcd.md) | [Fixed in part](../README.md#access) |
| [revoked-node-keeps-etcd](bug-revoked-node-keeps-etcd.md) | [Fixed in part](../README.md#access) |
| [withheld-revocation-list-is-never-read-again](bug-withheld-revocation-list-is-never-read-again.md) | [Fixed in part](../README.md#access) |
| [audit-entries-die-with-their-node](bug-audit-entries-die-with-their-node.md) | Fixed |
| [dead-token-returns-with-its-name](bug-dead-token-returns-with-its-name.md) | Fixed |
| [denied-lock-rule-reads-as-no-lock](bug-denied-lock-rule-reads-as-no-lock.md) | Fixed |
| [download-outlives-revocation](bug-download-outlives-revocation.md) | Fixed |
| [gc-accept-loss-is-not-audited](bug-gc-accept-loss-is-not-audited.md) | Fixed |
| [host-calls-reach-other-groups](bug-host-calls-reach-other-groups.md) | Fixed |
| [host-voids-old-history](bug-host-voids-old-history.md) | Fixed |
| [lock-pass-erases-hidden-base](bug-lock-pass-erases-hidden-base.md) | Fixed |
| [nbd-ignores-revoked-certificates](bug-nbd-ignores-revoked-certificates.md) | Fixed |
| [node-without-etcd-serves-the-revoked](bug-node-without-etcd-serves-the-revoked.md) | Fixed |
| [old-revocation-list-shuts-every-client-out](bug-old-revocation-list-shuts-every-client-out.md) | Fixed |
| [one-rotten-bit-in-audit-pending-breaks-varve-audit](bug-one-rotten-bit-in-audit-pending-breaks-varve-audit.md) | Fixed |
| [operator-deletes-bookmarks](bug-operator-deletes-bookmarks.md) | Fixed |
| [recovering-etcd-forgets-revocations](bug-recovering-etcd-forgets-revocations.md) | Fixed |
| [refused-revocation-list-stops-revoke-and-adopt](bug-refused-revocation-list-stops-revoke-and-adopt.md) | Fixed |
| [restore-spills-into-tmpdir](bug-restore-spills-into-tmpdir.md) | Fixed |
| [revocation-in-a-store-outage-is-forgotten](bug-revocation-in-a-store-outage-is-forgotten.md) | Fixed |
| [revocation-is-missed-after-a-firewall-forgets](bug-revocation-is-missed-after-a-firewall-forgets.md) | Fixed |
| [revoked-name-still-gets-in](bug-revoked-name-still-gets-in.md) | Fixed |
| [rolling-lock-leaves-objects-unlocked](bug-rolling-lock-leaves-objects-unlocked.md) | Fixed |
| [token-outlives-its-maker](bug-token-outlives-its-maker.md) | Fixed |

## Hangs and outages

| Bug | State |
| --- | --- |
| [move-at-the-start-of-an-etcd-outage-stops-writes](bug-move-at-the-start-of-an-etcd-outage-stops-writes.md) | Open |
| [restamped-labels-stop-a-new-cluster](bug-restamped-labels-stop-a-new-cluster.md) | Open |
| [slow-disks-leave-etcd-leaderless](bug-slow-disks-leave-etcd-leaderless.md) | Open |
| [stall-drops-live-clients-that-said-goodbye](bug-stall-drops-live-clients-that-said-goodbye.md) | Open |
| [stall-during-a-replacement-holds-a-gap-group](bug-stall-during-a-replacement-holds-a-gap-group.md) | Open |
| [tcp-clients-that-give-up-a-write-fill-the-splitter](bug-tcp-clients-that-give-up-a-write-fill-the-splitter.md) | Open |
| [absent-base-makes-a-collection-crawl](bug-absent-base-makes-a-collection-crawl.md) | [Fixed in part](../README.md#hangs-and-outages) |
| [freeze-under-timeout-ends-after-its-thaw](bug-freeze-under-timeout-ends-after-its-thaw.md) | [Fixed in part](../README.md#wrong-answers) |
| [gc-takes-minutes-under-faults](bug-gc-takes-minutes-under-faults.md) | [Fixed in part](../README.md#hangs-and-outages) |
| [half-closed-client-is-dropped-unanswered](bug-half-closed-client-is-dropped-unanswered.md) | [Fixed in part](../README.md#hangs-and-outages) |
| [large-writes-deadlock-two-logs](bug-large-writes-deadlock-two-logs.md) | [Fixed in part](../README.md#hangs-and-outages) |
| [leader-crashes-starve-shipping](bug-leader-crashes-starve-shipping.md) | [Fixed in part](../README.md#hangs-and-outages) |
| [new-filled-device-is-called-stale](bug-new-filled-device-is-called-stale.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [stop-waits-for-a-hung-primary](bug-stop-waits-for-a-hung-primary.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [switch-to-gap-does-not-free-hosts](bug-switch-to-gap-does-not-free-hosts.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [three-copies-wait-for-one-hung-disk](bug-three-copies-wait-for-one-hung-disk.md) | [Fixed in part](../README.md#hangs-and-outages) |
| [adopt-refuses-a-rotten-label-without-its-spare](bug-adopt-refuses-a-rotten-label-without-its-spare.md) | Fixed |
| [bad-sector-wedges-a-rollback](bug-bad-sector-wedges-a-rollback.md) | Fixed |
| [client-of-a-starting-volume-is-dropped](bug-client-of-a-starting-volume-is-dropped.md) | Fixed |
| [dead-rollback-keeps-clients-out-while-time-stands-still](bug-dead-rollback-keeps-clients-out-while-time-stands-still.md) | Fixed |
| [dead-splitter-is-taken-for-a-live-one](bug-dead-splitter-is-taken-for-a-live-one.md) | Fixed |
| [drain-never-ends-when-every-node-has-a-copy](bug-drain-never-ends-when-every-node-has-a-copy.md) | Fixed |
| [ended-volume-gives-up-after-two-seconds](bug-ended-volume-gives-up-after-two-seconds.md) | Fixed |
| [epochs-use-up-the-emergency-room](bug-epochs-use-up-the-emergency-room.md) | Fixed |
| [failed-epochs-fill-journal-for-good](bug-failed-epochs-fill-journal-for-good.md) | Fixed |
| [failed-replacement-leaves-its-added-volume](bug-failed-replacement-leaves-its-added-volume.md) | Fixed |
| [failed-replacement-leaves-its-renamed-volume](bug-failed-replacement-leaves-its-renamed-volume.md) | Fixed |
| [failed-replacement-opens-a-gap](bug-failed-replacement-opens-a-gap.md) | Fixed |
| [failed-rollbacks-use-up-the-promises](bug-failed-rollbacks-use-up-the-promises.md) | Fixed |
| [fill-refuses-its-own-device-after-a-reboot](bug-fill-refuses-its-own-device-after-a-reboot.md) | Fixed |
| [fill-refuses-its-own-target-after-repeated-writes](bug-fill-refuses-its-own-target-after-repeated-writes.md) | Fixed |
| [freeze-ends-after-its-thaw](bug-freeze-ends-after-its-thaw.md) | Fixed |
| [freeze-outlives-its-crashed-splitter](bug-freeze-outlives-its-crashed-splitter.md) | Fixed |
| [full-primary-keeps-a-volume-from-starting](bug-full-primary-keeps-a-volume-from-starting.md) | Fixed |
| [full-state-disk-fails-writes-after-a-stall](bug-full-state-disk-fails-writes-after-a-stall.md) | Fixed |
| [gap-group-hangs-after-a-large-write](bug-gap-group-hangs-after-a-large-write.md) | Fixed |
| [gap-group-hangs-behind-a-slow-one](bug-gap-group-hangs-behind-a-slow-one.md) | Fixed |
| [group-deleted-in-a-rollback-keeps-clients-out](bug-group-deleted-in-a-rollback-keeps-clients-out.md) | Fixed |
| [healed-pack-crashes-reader](bug-healed-pack-crashes-reader.md) | Fixed |
| [hung-up-clients-fill-the-splitter](bug-hung-up-clients-fill-the-splitter.md) | Fixed |
| [idle-clients-fail-the-journal](bug-idle-clients-fail-the-journal.md) | Fixed |
| [idle-groups-hold-the-journals](bug-idle-groups-hold-the-journals.md) | Fixed |
| [json-log-stalls-shipping](bug-json-log-stalls-shipping.md) | Fixed |
| [large-write-then-a-minute-of-waiting](bug-large-write-then-a-minute-of-waiting.md) | Fixed |
| [leader-without-etcd-stops-at-a-followers-restart](bug-leader-without-etcd-stops-at-a-followers-restart.md) | Fixed |
| [lost-record-stops-shipping-for-good](bug-lost-record-stops-shipping-for-good.md) | Fixed |
| [move-after-healed-cut-stalls](bug-move-after-healed-cut-stalls.md) | Fixed |
| [new-group-waits-for-a-leader-without-etcd](bug-new-group-waits-for-a-leader-without-etcd.md) | Fixed |
| [no-restore-without-etcd-across-a-restart](bug-no-restore-without-etcd-across-a-restart.md) | Fixed |
| [one-bad-etcd-disk-keeps-cluster-down](bug-one-bad-etcd-disk-keeps-cluster-down.md) | Fixed |
| [one-hung-primary-keeps-the-host-from-starting](bug-one-hung-primary-keeps-the-host-from-starting.md) | Fixed |
| [one-node-without-store-stops-all](bug-one-node-without-store-stops-all.md) | Fixed |
| [one-silent-name-server-stops-failover](bug-one-silent-name-server-stops-failover.md) | Fixed |
| [outage-with-a-bare-404-fails-a-fills-reads](bug-outage-with-a-bare-404-fails-a-fills-reads.md) | Fixed |
| [refused-rollback-keeps-clients-out](bug-refused-rollback-keeps-clients-out.md) | Fixed |
| [replace-without-etcd-freezes-the-host](bug-replace-without-etcd-freezes-the-host.md) | Fixed |
| [replacement-drops-a-volume-whose-primary-answers](bug-replacement-drops-a-volume-whose-primary-answers.md) | Fixed |
| [replacement-hangs-on-a-hung-primary](bug-replacement-hangs-on-a-hung-primary.md) | Fixed |
| [retire-during-a-replacement-takes-the-disk](bug-retire-during-a-replacement-takes-the-disk.md) | Fixed |
| [retire-waits-for-a-successor-that-left-the-volume-out](bug-retire-waits-for-a-successor-that-left-the-volume-out.md) | Fixed |
| [second-rollback-is-undone-by-a-volume-it-left-out](bug-second-rollback-is-undone-by-a-volume-it-left-out.md) | Fixed |
| [serve-never-stops-for-a-paused-client](bug-serve-never-stops-for-a-paused-client.md) | Fixed |
| [slow-store-stops-quiet-group](bug-slow-store-stops-quiet-group.md) | Fixed |
| [small-read-of-a-stuck-disk-stops-the-host](bug-small-read-of-a-stuck-disk-stops-the-host.md) | Fixed |
| [small-zstd-files-take-gigabytes](bug-small-zstd-files-take-gigabytes.md) | Fixed |
| [splitter-takes-orders-from-a-deposed-leader](bug-splitter-takes-orders-from-a-deposed-leader.md) | Fixed |
| [start-over-in-a-rollback-never-serves-again](bug-start-over-in-a-rollback-never-serves-again.md) | Fixed |
| [store-outage-fails-a-running-fills-reads](bug-store-outage-fails-a-running-fills-reads.md) | Fixed |
| [store-refuses-and-the-volume-is-left-out](bug-store-refuses-and-the-volume-is-left-out.md) | Fixed |
| [stuck-log-reader-stops-every-volume](bug-stuck-log-reader-stops-every-volume.md) | Fixed |
| [thaw-after-a-crash-waits-for-its-own-splitter](bug-thaw-after-a-crash-waits-for-its-own-splitter.md) | Fixed |
| [timed-out-thaw-kills-the-database-that-it-started](bug-timed-out-thaw-kills-the-database-that-it-started.md) | Fixed |
| [trim-fails-when-descriptors-are-short](bug-trim-fails-when-descriptors-are-short.md) | Fixed |
| [two-nodes-of-one-name-stop-shipping](bug-two-nodes-of-one-name-stop-shipping.md) | Fixed |
| [used-names-fill-one-etcd-value](bug-used-names-fill-one-etcd-value.md) | Fixed |
| [verify-never-ends-without-the-store](bug-verify-never-ends-without-the-store.md) | Fixed |
| [wide-group-cannot-be-adopted](bug-wide-group-cannot-be-adopted.md) | Fixed |

## The rest

| Bug | State |
| --- | --- |
| [fill-refuses-its-copy-after-a-trim](bug-fill-refuses-its-copy-after-a-trim.md) | Open |
| [late-reply-ages-a-restore-mark](bug-late-reply-ages-a-restore-mark.md) | Open |
| [one-wrong-clock-hides-an-overdue-drill](bug-one-wrong-clock-hides-an-overdue-drill.md) | Open |
| [paused-follower-and-a-stalled-leader-refuse-right-times](bug-paused-follower-and-a-stalled-leader-refuse-right-times.md) | Open |
| [second-pause-refuses-all-since-the-first](bug-second-pause-refuses-all-since-the-first.md) | Open |
| [slow-answer-leaves-a-change-undated](bug-slow-answer-leaves-a-change-undated.md) | Open |
| [fill-whose-sums-found-no-room-refuses-its-target](bug-fill-whose-sums-found-no-room-refuses-its-target.md) | [Fixed in part](../README.md#the-rest) |
| [late-record-makes-a-right-host-side-with-the-store](bug-late-record-makes-a-right-host-side-with-the-store.md) | [Fixed in part](../README.md#wrong-answers) |
| [mended-store-and-a-failover-refuse-right-times](bug-mended-store-and-a-failover-refuse-right-times.md) | [Fixed in part](../README.md#wrong-answers) |
| [no-memory-is-called-damage](bug-no-memory-is-called-damage.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [node-without-etcd-calls-a-remade-group-deleted](bug-node-without-etcd-calls-a-remade-group-deleted.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [restored-device-makes-history-suspect](bug-restored-device-makes-history-suspect.md) | [Fixed in part](../README.md#without-a-known-fix) |
| [adopt-fails-on-a-refused-label](bug-adopt-fails-on-a-refused-label.md) | Fixed |
| [archived-packs-show-protected](bug-archived-packs-show-protected.md) | Fixed |
| [console-calls-a-spoiled-moment-restorable](bug-console-calls-a-spoiled-moment-restorable.md) | Fixed |
| [console-cannot-restore-a-bookmark-after-a-clock-step](bug-console-cannot-restore-a-bookmark-after-a-clock-step.md) | Fixed |
| [console-shows-untrue-details](bug-console-shows-untrue-details.md) | Fixed |
| [cut-body-without-a-length-is-called-damage](bug-cut-body-without-a-length-is-called-damage.md) | Fixed |
| [doctor-passes-a-kit-that-it-never-opened](bug-doctor-passes-a-kit-that-it-never-opened.md) | Fixed |
| [doctor-passes-useless-kit](bug-doctor-passes-useless-kit.md) | Fixed |
| [drill-by-hand-ends-overdue-for-good](bug-drill-by-hand-ends-overdue-for-good.md) | Fixed |
| [drill-from-store-needs-a-cluster](bug-drill-from-store-needs-a-cluster.md) | Fixed |
| [etcd-member-exits-at-a-quick-second-start](bug-etcd-member-exits-at-a-quick-second-start.md) | Fixed |
| [files-stop-at-128-volumes](bug-files-stop-at-128-volumes.md) | Fixed |
| [full-journals-are-blamed-on-nodes](bug-full-journals-are-blamed-on-nodes.md) | Fixed |
| [gc-fails-when-a-paused-node-overtakes-it](bug-gc-fails-when-a-paused-node-overtakes-it.md) | Fixed |
| [hung-new-volume-shows-protected](bug-hung-new-volume-shows-protected.md) | Fixed |
| [idle-node-died-in-silence](bug-idle-node-died-in-silence.md) | Fixed |
| [late-store-news-shows-green](bug-late-store-news-shows-green.md) | Fixed |
| [listed-thinned-points-are-refused](bug-listed-thinned-points-are-refused.md) | Fixed |
| [missing-volume-shows-protected](bug-missing-volume-shows-protected.md) | Fixed |
| [mount-hides-a-hybrid-iso](bug-mount-hides-a-hybrid-iso.md) | Fixed |
| [node-renewed-at-once-stays-revoked](bug-node-renewed-at-once-stays-revoked.md) | Fixed |
| [one-serve-stops-all-expiry](bug-one-serve-stops-all-expiry.md) | Fixed |
| [operators-fill-leaves-its-pin](bug-operators-fill-leaves-its-pin.md) | Fixed |
| [pack-from-an-empty-store-is-needed](bug-pack-from-an-empty-store-is-needed.md) | Fixed |
| [paused-machine-makes-a-later-groups-times-refused](bug-paused-machine-makes-a-later-groups-times-refused.md) | Fixed |
| [pinning-needs-the-store](bug-pinning-needs-the-store.md) | Fixed |
| [pins-at-once-refuse-each-other](bug-pins-at-once-refuse-each-other.md) | Fixed |
| [plan-ignores-the-nodes-cores](bug-plan-ignores-the-nodes-cores.md) | Fixed |
| [power-cut-is-taken-for-an-outside-change](bug-power-cut-is-taken-for-an-outside-change.md) | Fixed |
| [quick-drill-by-hand-raises-a-false-overdue](bug-quick-drill-by-hand-raises-a-false-overdue.md) | Fixed |
| [refused-volume-still-shows-protected](bug-refused-volume-still-shows-protected.md) | Fixed |
| [regular-gc-turns-scrub-off](bug-regular-gc-turns-scrub-off.md) | Fixed |
| [renewal-not-installed-silences-warning](bug-renewal-not-installed-silences-warning.md) | Fixed |
| [replacement-cannot-widen-its-address](bug-replacement-cannot-widen-its-address.md) | Fixed |
| [report-misses-an-outage-across-two-minutes](bug-report-misses-an-outage-across-two-minutes.md) | Fixed |
| [report-says-met-without-protection](bug-report-says-met-without-protection.md) | Fixed |
| [restore-all-without-etcd-fails-on-a-deleted-group](bug-restore-all-without-etcd-fails-on-a-deleted-group.md) | Fixed |
| [restore-killed-while-naming-cannot-go-on](bug-restore-killed-while-naming-cannot-go-on.md) | Fixed |
| [restore-onto-two-names-of-a-file-cuts-it](bug-restore-onto-two-names-of-a-file-cuts-it.md) | Fixed |
| [revoked-node-shows-healthy](bug-revoked-node-shows-healthy.md) | Fixed |
| [rollback-refused-after-a-device-grew](bug-rollback-refused-after-a-device-grew.md) | Fixed |
| [rollback-without-etcd-blames-the-store](bug-rollback-without-etcd-blames-the-store.md) | Fixed |
| [rotten-object-is-never-healed](bug-rotten-object-is-never-healed.md) | Fixed |
| [scheduled-bookmarks-fail-in-silence](bug-scheduled-bookmarks-fail-in-silence.md) | Fixed |
| [shipped-gap-needs-a-leader](bug-shipped-gap-needs-a-leader.md) | Fixed |
| [slow-opening-keeps-a-group-unprotected-after-a-retire](bug-slow-opening-keeps-a-group-unprotected-after-a-retire.md) | Fixed |
| [status-blames-etcd-for-one-nodes-link](bug-status-blames-etcd-for-one-nodes-link.md) | Fixed |
| [untrue-words-in-the-manual](bug-untrue-words-in-the-manual.md) | Fixed |
| [upgrade-copies-every-volume-inside-a-gap](bug-upgrade-copies-every-volume-inside-a-gap.md) | Fixed |
