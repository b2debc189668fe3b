# The journal

Each file here tells of one design decision or one bug: what was tried, what was measured, and why it ended as it did.
This page lists the bugs. The [README](../README.md#known-issues) says how to avoid the open ones.

| Kind | Open | Fixed |
| --- | --- | --- |
| [Lost data](#lost-data) | 27 | 30 |
| [Wrong answers](#wrong-answers) | 32 | 13 |
| [Access](#access) | 6 | 8 |
| [Hangs and outages](#hangs-and-outages) | 31 | 12 |
| [The rest](#the-rest) | 19 | 5 |

## Lost data

| Bug | State |
| --- | --- |
| address-of-dead-node-reused | Open |
| clock-step-strands-a-fill | Open |
| copies-stay-in-one-rack | Open |
| etcd-recovery-takes-an-added-volume-away | Open |
| failed-state-disk-drops-saved-writes | Open |
| failed-write-back-is-taken-for-an-outside-write | Open |
| fill-is-stranded-by-a-handover | Open |
| fill-trusts-its-state-folder | Open |
| finished-fill-cuts-a-grown-volume | Open |
| grown-device-is-not-rolled-forward | Open |
| late-etcd-member-loses-saved-writes | Open |
| lost-state-directory-drops-saved-writes | Open |
| mend-spoils-points-though-the-object-returns | Open |
| new-cluster-collects-an-unlabelled-bucket | Open |
| node-reverted-with-its-memory-overwrites-packs | Open |
| one-node-ships-to-the-old-bucket | Open |
| power-cut-in-first-copy-loses-saved-writes | Open |
| readers-that-start-together-lose-their-moments | Open |
| relisted-points-drop-pinned-bookmark | Open |
| replaced-primary-is-only-a-log-line | Open |
| roll-forward-over-a-direct-write | Open |
| rollback-over-damaged-history-cannot-be-undone | Open |
| shrink-in-a-gap-cuts-what-no-point-has | Open |
| start-over-discards-a-busy-groups-history | Open |
| start-over-drops-writes-of-a-host-that-is-off | Open |
| thinning-keeps-a-spoiled-point-and-drops-whole-ones | Open |
| writes-shipped-to-a-briefly-empty-store-are-lost | Open |
| [absent-base-loses-its-bases](bug-absent-base-loses-its-bases.md) | Fixed |
| [added-volume-hides-saved-writes](bug-added-volume-hides-saved-writes.md) | Fixed |
| [adopt-as-of-destroys-plain-bucket](bug-adopt-as-of-destroys-plain-bucket.md) | Fixed |
| [adopt-as-of-takes-older-history](bug-adopt-as-of-takes-older-history.md) | Fixed |
| [adopt-drops-group-whose-catalogues-are-away](bug-adopt-drops-group-whose-catalogues-are-away.md) | Fixed |
| [alarm-pin-expires-while-off](bug-alarm-pin-expires-while-off.md) | Fixed |
| [alarm-pins-a-moment-that-has-expired](bug-alarm-pins-a-moment-that-has-expired.md) | Fixed |
| [attach-of-a-past-moment-takes-the-live-device](bug-attach-of-a-past-moment-takes-the-live-device.md) | Fixed |
| [clock-step-loses-a-periods-point](bug-clock-step-loses-a-periods-point.md) | Fixed |
| [dead-clients-write-lands-over-a-later-one](bug-dead-clients-write-lands-over-a-later-one.md) | Fixed |
| [default-export-becomes-another-volume](bug-default-export-becomes-another-volume.md) | Fixed |
| [fill-undoes-writes-of-a-client-that-reconnects](bug-fill-undoes-writes-of-a-client-that-reconnects.md) | Fixed |
| [gc-deletes-a-base-of-a-new-commit](bug-gc-deletes-a-base-of-a-new-commit.md) | Fixed |
| [hold-ends-and-gc-deletes-a-needed-base](bug-hold-ends-and-gc-deletes-a-needed-base.md) | Fixed |
| [io-error-is-taken-for-loss](bug-io-error-is-taken-for-loss.md) | Fixed |
| [late-adopt-as-of-hides-new-history](bug-late-adopt-as-of-hides-new-history.md) | Fixed |
| [longer-keep-all-drops-thinned-points](bug-longer-keep-all-drops-thinned-points.md) | Fixed |
| [maintenance-page-is-taken-for-an-upload](bug-maintenance-page-is-taken-for-an-upload.md) | Fixed |
| [mount-replays-the-live-journal](bug-mount-replays-the-live-journal.md) | Fixed |
| [move-in-a-gap-group-voids-the-groups-history](bug-move-in-a-gap-group-voids-the-groups-history.md) | Fixed |
| [node-left-on-the-old-release-erases-bookmarks](bug-node-left-on-the-old-release-erases-bookmarks.md) | Fixed |
| [onto-asks-before-it-warns](bug-onto-asks-before-it-warns.md) | Fixed |
| [pack-with-gzip-is-not-rebuilt](bug-pack-with-gzip-is-not-rebuilt.md) | Fixed |
| [rebuild-replaces-sound-pack-with-misfit](bug-rebuild-replaces-sound-pack-with-misfit.md) | Fixed |
| [resize-zeroes-a-grown-device-unasked](bug-resize-zeroes-a-grown-device-unasked.md) | Fixed |
| [restoring-a-host-voids-a-pinned-bookmark](bug-restoring-a-host-voids-a-pinned-bookmark.md) | Fixed |
| [retire-in-a-gap-group-drops-the-last-writes](bug-retire-in-a-gap-group-drops-the-last-writes.md) | Fixed |
| [retire-voids-other-hosts-shipped-writes](bug-retire-voids-other-hosts-shipped-writes.md) | Fixed |
| [unpin-in-a-script-drops-the-point](bug-unpin-in-a-script-drops-the-point.md) | Fixed |
| [zeroed-range-comes-back-on-a-device](bug-zeroed-range-comes-back-on-a-device.md) | Fixed |

## Wrong answers

| Bug | State |
| --- | --- |
| bisect-loses-its-range-to-retention | Open |
| bisect-names-a-moment-that-never-passed | Open |
| change-in-the-upgrades-stop-opens-its-gap-too-late | Open |
| clocks-wrong-across-a-restart-mislabel-history | Open |
| dead-gap-host-goes-unseen-after-a-clock-correction | Open |
| deposed-leader-hides-a-gap-from-readers | Open |
| diff-leaves-out-ranges | Open |
| drill-passes-on-an-old-point | Open |
| fenced-cluster-without-etcd-restores-the-adopters-bytes | Open |
| frozen-bookmark-skips-a-replaced-splitter | Open |
| gap-is-too-short-after-a-clock-correction | Open |
| half-rolled-back-primary-is-served | Open |
| lag-forgets-writes-lost-with-journals | Open |
| lag-stays-zero-after-clocks-were-ahead | Open |
| leaderless-restore-ignores-an-unshipped-gap | Open |
| lost-catalogue-while-deletes-fail | Open |
| mount-calls-damage-no-file-system | Open |
| native-aio-write-goes-unseen | Open |
| one-primary-on-btrfs-blinds-the-splitter | Open |
| one-slow-clock-of-two-mislabels-history | Open |
| outside-write-in-a-cut-gets-a-late-gap | Open |
| point-served-without-etcd-changes-later | Open |
| recopy-hides-an-outside-write | Open |
| relisted-points-bring-back-collected-moments | Open |
| reused-bookmark-name-gives-the-deleted-moment | Open |
| rollback-keeps-foreign-bytes | Open |
| rollback-tears-a-group | Open |
| running-old-splitter-becomes-latest-at-failback | Open |
| second-clock-jump-unrefuses-wrong-times | Open |
| skipped-rollback-leaves-a-torn-group-protected | Open |
| slow-clocks-mended-by-a-reboot-give-later-writes | Open |
| write-through-the-whole-disk-goes-unseen | Open |
| [a-while-ago-counts-a-clock-correction](bug-a-while-ago-counts-a-clock-correction.md) | Fixed |
| [console-picks-another-moment](bug-console-picks-another-moment.md) | Fixed |
| [drill-passes-as-its-brackets-are-dropped](bug-drill-passes-as-its-brackets-are-dropped.md) | Fixed |
| [gigabits-are-read-as-gigabytes](bug-gigabits-are-read-as-gigabytes.md) | Fixed |
| [group-without-catalogues-passes-check](bug-group-without-catalogues-passes-check.md) | Fixed |
| [latest-is-an-earlier-runs-moment](bug-latest-is-an-earlier-runs-moment.md) | Fixed |
| [moment-before-power-cut-called-lost](bug-moment-before-power-cut-called-lost.md) | Fixed |
| [qemu-copies-a-served-moment-wrongly](bug-qemu-copies-a-served-moment-wrongly.md) | Fixed |
| [resize-of-a-grown-file-parts-history](bug-resize-of-a-grown-file-parts-history.md) | Fixed |
| [resume-trusts-partial-image](bug-resume-trusts-partial-image.md) | Fixed |
| [stopped-gap-host-writes-alone](bug-stopped-gap-host-writes-alone.md) | Fixed |
| [store-check-cries-damage-after-gc](bug-store-check-cries-damage-after-gc.md) | Fixed |
| [store-restore-misses-a-gap](bug-store-restore-misses-a-gap.md) | Fixed |

## Access

| Bug | State |
| --- | --- |
| denied-lock-rule-reads-as-no-lock | Open |
| host-calls-reach-other-groups | Open |
| host-voids-old-history | Open |
| operator-deletes-bookmarks | Open |
| [revoked-node-keeps-etcd](bug-revoked-node-keeps-etcd.md) | Open |
| rolling-lock-leaves-objects-unlocked | Open |
| [download-outlives-revocation](bug-download-outlives-revocation.md) | Fixed |
| [lock-pass-erases-hidden-base](bug-lock-pass-erases-hidden-base.md) | Fixed |
| [nbd-ignores-revoked-certificates](bug-nbd-ignores-revoked-certificates.md) | Fixed |
| [recovering-etcd-forgets-revocations](bug-recovering-etcd-forgets-revocations.md) | Fixed |
| [restore-spills-into-tmpdir](bug-restore-spills-into-tmpdir.md) | Fixed |
| [revocation-is-missed-after-a-firewall-forgets](bug-revocation-is-missed-after-a-firewall-forgets.md) | Fixed |
| [revoked-name-still-gets-in](bug-revoked-name-still-gets-in.md) | Fixed |
| [token-outlives-its-maker](bug-token-outlives-its-maker.md) | Fixed |

## Hangs and outages

| Bug | State |
| --- | --- |
| bad-sector-wedges-a-rollback | Open |
| dead-rollback-keeps-clients-out-while-time-stands-still | Open |
| drain-never-ends-when-every-node-has-a-copy | Open |
| ended-volume-gives-up-after-two-seconds | Open |
| epochs-use-up-the-emergency-room | Open |
| failed-epochs-fill-journal-for-good | Open |
| failed-replacement-opens-a-gap | Open |
| full-primary-keeps-a-volume-from-starting | Open |
| full-state-disk-fails-writes-after-a-stall | Open |
| gc-takes-minutes-under-faults | Open |
| idle-clients-fail-the-journal | Open |
| large-write-then-a-minute-of-waiting | Open |
| large-writes-deadlock-two-logs | Open |
| leader-without-etcd-stops-at-a-followers-restart | Open |
| move-after-healed-cut-stalls | Open |
| one-bad-etcd-disk-keeps-cluster-down | Open |
| one-hung-primary-keeps-the-host-from-starting | Open |
| one-node-without-store-stops-all | Open |
| replace-without-etcd-freezes-the-host | Open |
| serve-never-stops-for-a-paused-client | Open |
| slow-disks-leave-etcd-leaderless | Open |
| slow-store-stops-quiet-group | Open |
| splitter-takes-orders-from-a-deposed-leader | Open |
| start-over-in-a-rollback-never-serves-again | Open |
| store-outage-fails-a-running-fills-reads | Open |
| store-refuses-and-the-volume-is-left-out | Open |
| switch-to-gap-does-not-free-hosts | Open |
| three-copies-wait-for-one-hung-disk | Open |
| two-nodes-of-one-name-stop-shipping | Open |
| used-names-fill-one-etcd-value | Open |
| verify-never-ends-without-the-store | Open |
| [dead-splitter-is-taken-for-a-live-one](bug-dead-splitter-is-taken-for-a-live-one.md) | Fixed |
| [freeze-ends-after-its-thaw](bug-freeze-ends-after-its-thaw.md) | Fixed |
| [gap-group-hangs-behind-a-slow-one](bug-gap-group-hangs-behind-a-slow-one.md) | Fixed |
| [healed-pack-crashes-reader](bug-healed-pack-crashes-reader.md) | Fixed |
| [idle-groups-hold-the-journals](bug-idle-groups-hold-the-journals.md) | Fixed |
| [json-log-stalls-shipping](bug-json-log-stalls-shipping.md) | Fixed |
| [one-silent-name-server-stops-failover](bug-one-silent-name-server-stops-failover.md) | Fixed |
| [retire-during-a-replacement-takes-the-disk](bug-retire-during-a-replacement-takes-the-disk.md) | Fixed |
| [small-read-of-a-stuck-disk-stops-the-host](bug-small-read-of-a-stuck-disk-stops-the-host.md) | Fixed |
| [small-zstd-files-take-gigabytes](bug-small-zstd-files-take-gigabytes.md) | Fixed |
| [stuck-log-reader-stops-every-volume](bug-stuck-log-reader-stops-every-volume.md) | Fixed |
| [thaw-after-a-crash-waits-for-its-own-splitter](bug-thaw-after-a-crash-waits-for-its-own-splitter.md) | Fixed |

## The rest

| Bug | State |
| --- | --- |
| archived-packs-show-protected | Open |
| console-shows-untrue-details | Open |
| doctor-passes-useless-kit | Open |
| drill-from-store-needs-a-cluster | Open |
| files-stop-at-128-volumes | Open |
| full-journals-are-blamed-on-nodes | Open |
| no-memory-is-called-damage | Open |
| one-serve-stops-all-expiry | Open |
| pinning-needs-the-store | Open |
| plan-ignores-the-nodes-cores | Open |
| regular-gc-turns-scrub-off | Open |
| renewal-not-installed-silences-warning | Open |
| restore-killed-while-naming-cannot-go-on | Open |
| rollback-refused-after-a-device-grew | Open |
| rotten-object-is-never-healed | Open |
| scheduled-bookmarks-fail-in-silence | Open |
| status-blames-etcd-for-one-nodes-link | Open |
| untrue-words-in-the-manual | Open |
| upgrade-copies-every-volume-inside-a-gap | Open |
| [console-calls-a-spoiled-moment-restorable](bug-console-calls-a-spoiled-moment-restorable.md) | Fixed |
| [listed-thinned-points-are-refused](bug-listed-thinned-points-are-refused.md) | Fixed |
| [missing-volume-shows-protected](bug-missing-volume-shows-protected.md) | Fixed |
| [report-says-met-without-protection](bug-report-says-met-without-protection.md) | Fixed |
| [revoked-node-shows-healthy](bug-revoked-node-shows-healthy.md) | Fixed |
